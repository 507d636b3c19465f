# Tests that fail by chance

**Part.** Doubting.

**Subject.** How we looked for the tests that failed CI by chance, what each turned out to be, and two causes that we guessed wrongly.

**Status.** Stands.

CI had failed in three of four runs, each time on other tests. One run takes 31,000 processor seconds, so we could not simply repeat it.

## The search

All of it ran at a low priority, on 32 cores with a load of 40 to 400.

| Way | Runs | What it found |
|---|---|---|
| The jobs of under two seconds, as CI runs them, mostly under the race detector | 2,800 | Four tests |
| Nearly every test in a process of its own, with stalls, and the cheap and the new most often | 15,500 of 2,190 tests | Three tests |
| Noting both sides of each comparison that can fail a test, twice | 840 of 393 tests | No further narrow margin, and one test |
| Reading the new tests, and repeating one whose limit had been raised before | 18 | That test |

For the stalls we built the tests with an overlay of Go's runtime. It sleeps for 0.1 to 26 ms of real time before some locks, sends and selects, and after some receives.
The chance starts at one or two in 24 for each place in the code, and falls with each visit, so rare paths are hit most. It costs no processor time, and works on a fake clock too.
The relay's race, which had shown once in CI, then showed in 11 of 150 runs.

## Faults of the product

- [A relay that stopped while it welcomed a host](bugs/relay-stops-during-a-welcome.md) did not send it away.
- [Three servers that returned together](bugs/three-that-return-slow-each-other.md) slowed each other's repair.

## Faults of the tests

| Test | Cause | Change |
|---|---|---|
| `TestInputsWithARealJournald` | 8 of 4,000 writes reached the journal without any sender. We infer that they came between journald's accepting the connection and its asking for credentials. | The sender asks for them itself, and 0 of 4,000 lacked them. The earlier mend, which tried again, is gone. |
| `TestAHedgeIsDeclinedUnlessTheRelayCouldSaveItInTime`, `TestANewClusterFileIsPassedOnAndObeyed` | A relay may say at any time that a server has returned. | The test's hosts pass over that. |
| `TestAPeerGetsFewFetchesAtOnce` | A host's first read may take a kept place, and did when four others overtook it. | The first begins before the others are sent. |
| `TestAnEmitterWhoseHeapReachesItsLimitKeepsWithinItsMemory` | On many starved cores the heap [passes its soft limit](bugs/starved-emitter-passes-its-memory.md) by chance. | The emitter has one core. |
| `TestFleet` | No host was done within a minute. A rebuild of all hosts syncs the whole file system, and a build had just written gigabytes, so we infer that it waited for those. | It waits for two hosts, or for the program's end. |
| `TestTheRunbookForFullDisks` | One disk had 9% free after the test had filled it. We infer that its server deleted a file. | Each is filled until its server says that it is full. |
| `TestAPartThatIsSlowToListIsHandedBack`, `TestNoInvestigatorHearsOfAPurgedStreamWithoutTheOrder`, `TestAThiefCannotKeepAnyNumberOfEpochsInMemory` | Each took 35 to 141 s in place of a few, and the product's own timers ran out. | They are on a fake clock. |

## Wrong guesses

- We took the hedge's unexpected frame for `Declined` without looking its number up, and moved thirteen of the relay's tests to a fake clock. It was `Returned`, as a test that had stayed on the real clock then showed.
- We put the fifth fetch down to a socket's large buffer, and moved that test to pipes. It passed thirty times, and failed twice in the next thirty.

## What is left

- About 140 tests of `internal/server` are on the real clock, and fail if their process or the disk stands still for long enough: a handshake may take twenty seconds. `TestACopiedDiskIsNotReadyUntilItsHolesAreFoundAndFilled` did once, after 98 s.
- With three servers returning, `TestRepairFillsWhatLinksHaveToSpareAndNoMore` allows queues of 45 ms. Forty runs had 26 to 40.

## A limit that only hit a test's set-up

`TestAPurgeWaitsUntilTheRemoteStoreShowsWhoseStreamItIs` gave the remote store 500 ms, and at a load of 300 an upload of its set-up took longer. Its outage fails each request at once,
so that limit played no part in what it checks, and it now has the usual one. An independent tester read the change, and found the assertions unchanged.

## A test that got less than one core

Under the race detector, `TestCatchingUpAsksEachPeerOneQuestionForFiftyHosts` failed in three whole runs of three, each time after about 425 s, since its server was not level within 90 s.
We first blamed other load, but the third run had almost none. We then suspected the new search for lost entries, which is not among the costly parts of its profile.
The test got about 0.7 cores among the queue's heaviest jobs, by its time for the set-up, and its repair takes over 100 processor seconds.

With a higher priority it passed in 113 s at 93b3c97c, and in 128 s at 939b2f1d, with 334 and 393 processor seconds (one run each). Without the detector both took 17 s.
We did not trace that difference. The test and its limit are unchanged, and the queue now runs it with only background jobs beside it.

`TestFilesMayBeHarmedWhileAllTheBackgroundIsAtWork` ran out of time once, at a load of over 1,000. That is not traced.

## Two limits in the tests' own tools

- The simulator's runner called a process asleep if it had used no processor time lately, and a starved one uses none either. We infer that `TestAScheduleThatSpinsOrSleepsIsHung/spins` failed once for that, since it looks back only 200 ms.
  A process with a thread that wants a core, is no longer asleep. Nor is one that waits for the disk in its first minute, which is less than the usual patience. That test is unchanged, and `TestAScheduleThatGetsNoCoreAtAllIsNotAsleep` is new.
- The guides' tests gave themselves one second to copy the output of a block that had ended, and a restored authority's runbook once failed for that. It timed the test's process, and not the product. A longer limit let a block leave a process behind unnoticed.
  Now the block writes to files that it locks, and nothing may hold those locks a second after its end.

## Five tests that had failed once

We ran four of them side by side on four cores, at a machine load of 300 to 1,000, and the fifth before that. None was changed.

| Test | Failed | What the runs showed |
|---|---|---|
| `TestNoAttackStopsAServerOrTakesItPastItsMemory/cluster_file_bombs` | 1 of 4 | The rebuild gave all entries, and was rightly `incomplete`: two honest peers had gone back to `catching-up` four seconds before. With three servers silent they need the attacked one, whose saves took 7 to 13 s in the runs that passed. We infer that it was as late for them. Whether it was starved, or turned them away, is not known. |
| `TestServersWithMoreCallersThanFilesSurviveAPause` | 1 of 2 | Everything was saved and rebuilt. Without agreement the test also wants an offer of the crowd accepted, and none was, although 198 of its calls were welcomed. The run that passed had only 84. We inferred that the starved crowd was welcomed too late, which was [wrong](#a-crowd-that-was-stored-but-got-no-receipt). |
| `TestClientsAreConfirmedWithoutCopiesAlthoughSavesAreSlow` | 0 of 8 | Nothing. |
| `TestFilesMayBeHarmedWhileAllTheBackgroundIsAtWork` | 0 of 8 | Nothing. |
| `TestAServerSaysThatItHoldsBackARepair` | 0 of 40 | Three epochs can pass the check for room before any is stored. With a pause put between the two, and other sizes of disk, the server came within 0.6 MB of full. A full one says that instead, which would fail the test. We did not get it that far. |

At 76972555 the simulator's seed 65 broke P1: a batch below a cut was reported as saved with no receipts. The seed passes after unrelated changes, which proves nothing. It is not traced.

## A hundred followed logs that were not read to their end within a minute

`TestHistoriesOfFollowedLogs/seed-1-pattern-pauses` failed once, in a whole run at a load of about 250, with many warnings that an input was not read promptly.
We suspected 292b4efd and e1006e7b, which changed the follower, and ran the unchanged case side by side on programs with them and on those of 4896868c.

| Conditions | 4896868c | With both commits |
|---|---|---|
| A load of 100 to 210, seven runs each, two of them with emit at nice 10 | All passed, in 17 to 20 s. | All passed, in 16 to 20 s. |
| Emit at nice 19, on two shared cores | Both passed, in 48 and 56 s. | Both passed, in 56 and 58 s. |
| Emit's processor time in those nine runs | 5.4 to 9.4 s, with a median of 6.3 s | 6.6 to 10.4 s, with a median of 7.1 s |
| Emit at nice 19, on one shared core, ended for a goroutine dump after 45 s | 81 such warnings | 63 such warnings |
| Six runs at once on one core, with emit at nice 19 | All three failed at the first wait. | All three failed at the first wait. |

Starvation gives the same warnings before and after the commits. In three dumps, the largest groups of followers were runnable, or queued for a lock that they share, and we saw no sign of a deadlock.
The newer emitter used about a tenth more processor time. We did not trace that, and only it was built with cgo allowed.
No run failed at the last wait by itself, and the failed run left no dump. So load is the likely cause, but we cannot tell for certain, and a rare stall is not ruled out. Nothing was changed.

In that same run, on 6e7cb814 at a load of 250 to 1,200, five more jobs failed by a limit of time, and none was traced.
`TestAThiefCannotCrowdOutASavedBatchOverManyNewDisks`, `TestAReceiptFromADiskThatWasReplacedSinceDoesNotLoseASavedEntry` and `TestALiarWhoseAnswersNeverFitCannotKeepASwollenEpochFromRepair` each waited in vain for a server to be ready, and passed when run alone.
`many-hosts.json` left 216,680 entries unsaved, and in the case `fragments` of `TestNoAttackStopsAServerOrTakesItPastItsMemory` a rebuild heard under seven servers.

## A frozen host whose entry is saved after all

`TestAFrozenHostCallsNothingSavedThatIsLost` failed in about one run of ten. It took any early confirmation for a false one, since the host can dial only three holders and three liars.
But a host also calls through other servers, and a review traced each detour, store and receipt. The product is not at fault.

Detours nearly always reach some of servers 7 to 9, but with the three holders those are one vote short of seven. Server 0 shares the holders' site, so it gets a detour only if its call fails
while the host is connected to a liar and to no holder yet. Random pauses between calls decide that. In the one early confirmation of 30 traced runs, and in no other, a detour reached server 0.
All four that were cut off then stored the batch and signed, after the thaw. No receipt from the lost disk was counted: it had given none.

The first replacement killed the host at an early confirmation, stopped the liars, and demanded the entry of a rebuild. That shows only four holders, and R41 asks for seven.
Now it stops the three old holders too, so the four that were cut off must give the entry back by themselves. A run without an early confirmation is judged as it always was.

| Version | Caught `secured-alone`, which is the original bug | Without a planted bug |
|---|---|---|
| Any early confirmation fails | 20 of 20 | Failed about one run of ten. |
| A rebuild from seven | 20 of 20 | Passed 36 of 36. |
| A rebuild from the four | 20 of 20 | Passed 30 of 30, 30 of 30 under `scripts/race`, and 5 of 5 with the detour forced. Five of the 60 were early. |

A plain `go test -race` of it once crashed in Go's runtime. Ten servers on one fake clock are the setting of [the detector's known crash](bugs/race-detector-crashes.md), which `scripts/race` avoids. We did not have that crash's trace to compare.

## A crowd that was stored, but got no receipt

`TestServersWithMoreCallersThanFilesSurviveAPause` then failed a whole run of CI in the same way. A log of each frame that the crowd received showed that it was welcomed in its first three seconds, so our guess had been wrong.
The check dates from when a server signed for what it had stored itself. Since ea1ec219 it signs only once seven have stored a record, and this crowd writes to four.
So an offer was accepted only if repair had taken it to three more servers before the attack ended, five seconds after the pause. No promise says that it does.

The test now asks what it first meant: the lab reads the servers' files at the end, and without agreement they must have a batch of the crowd. A checkpoint alone, which could earn a receipt, no longer counts.
With agreement they must have none, which the test had only said in a comment. Its workload, seed and times are unchanged.
With four runs at once on eight cores it passed 32 of 32, and the first server always had batches of 49 or 50 of the crowd. In six of those runs no offer was accepted, so the old check would have failed.
A review found the new check as strict in intent, and ran it on one core, where the old one would have failed. It planted no bug.

## A stand-in that made its servers call each other without rest

`TestAReceiptFromADiskThatWasReplacedSinceDoesNotLoseASavedEntry` gave up once more, on eight busy cores. A new disk's probation takes 27 s, and begins again after each pause of two seconds, so we infer that two pauses outlasted the test's minute.
A profile showed that the test starved itself. Its stand-in for an earlier release passed each echo link on to the real server before it refused it. That server took the call for a start and called back, so all 90 links made twenty handshakes a second.

The stand-in now refuses first, as e74b3cf8 does, which took a run from about 250 processor seconds to 24. The test also runs on a fake clock now, with the same steps and limits, and passed 30 of 30.

With the planted bug `stale-receipt-counted`, the three cases of the relay's test still fail. This test passes, both before and after the change, [although it once failed](bugs/stale-receipt-tests-are-blind.md).
We infer that the host offers the batch to the new disk anyway while it can reach nobody else. That is not traced.
An independent tester found the test and the stand-in as strict as before.

## Two causes that were found by reading, and then forced

Neither had failed by itself. The assertions of these tests are unchanged, and an independent tester found both changes as strict by reading. No test asserts what happens with a late eraser.

**A cut that needs all four erasers.** The tests of a cut that a hold has split give it to just four servers, so it counts only if an investigator hears all four.
An investigator waits only briefly for the last three servers, and a busy machine can make one later than that. Random delays of up to 256 ms failed none of 30 runs of the two audits' tests, so we at first took them for sound.
With one eraser 600 ms late, `TestAnAuditUnderALateGrantSaysThatAHoldMayHaveKeptWhatExpired`, `TestARebuildReadsWhatIsOnHoldBetweenTwoCuts` and `TestARebuildReadsALifeThatIsOnHoldAndCutWhole` failed. With a keeper that late, none did.
The second then gave `damaged`, since its keepers pretend to have erased for a cut that they never had. The census in `TestAnAuditAndACensusCallNothingExpiredThatAHoldKeeps` needs all four as well.
These and their four neighbours are now on a fake clock.

**A child that has its parent's files.** A start takes a log for a copy under way if any process has it open for writing. When a test starts a program, the child has all files of the tests' process until its exec.
So a store that another test closed and opened again just then set its log aside. With a fork every few milliseconds, `TestRandomHistoriesMatchAModel` had a false alarm in 3 of about 66 histories, and in none of 66 without.
The store's tests now wait until the closed files are free, which took up to 23 looks a millisecond apart, and 156 histories passed beside 16,000 forks. A server starts no programs, so the product is unchanged.
A test that damages a file of a running store can still meet such a child. None of 255 tests did beside those forks, of which a real run has about a hundredth.
