# Tests that failed on a starved machine

**Part.** Keeping.

**Subject.** What five tests that failed on a starved machine were telling us.

**Status.** Record.

Five tests had failed at a load of 80 to 400 on 32 cores, and passed on a quiet machine. Their output had not been kept. We pinned each to one or two cores, together
with busy loops. Two of them showed a fault of the system, one was wrong itself, and two did not fail again.

## A rebuild sent its parts one by one

`TestRebuildingAllHostsAsksOneQuestionForFifty` allows each server 40 questions. On two cores with 16 busy loops it failed at once. A log of the questions showed runs of them
with one part each, in the same millisecond. A part's linger began when the part was made. It then waited for a processor and for the fetcher's mutex, and reached its lane
with its time used up. The linger now begins in the lane. (`TestPartsThatAreSlowToReachTheirLaneStillShareAQuestion`)

| Four starved rebuilds | Questions to the busiest server in each |
|---|---|
| Before | 76, 77, 121, 121 |
| After | 28, 34, 30, 39 |

That was not enough. The test itself, starved from its start, then had 40, 41 and 50. A stall of the machine also looks like a lull, which ends the linger. So a few small parts
now also wait for the questions that their lane has open, within the same longest wait as before. Four such runs then had 29, 35, 33 and 39, so the margin is still thin.
What that costs a large rebuild has not been measured. (`TestAFewPartsWaitForTheQuestionThatIsOpen`)

We had expected to need repair's remedy, which holds questions back while the caller is busy. That would have left cores idle in a large rebuild, and was not built.

## A host that had gone direct stayed there

`TestAHostOutlivesRelaysThatAreAllHostile` has six cases, each with ten servers. We moved it to one core with four busy loops after three seconds. Hosts then failed to return to
the honest relay within a minute. A trace of the routes showed why. That relay had to win three times in a row, and was given up at its first answer that took over 120 ms and was
clearly slower than the direct route. With such noise that was about every other answer. The hostile relay then had its turn, and the next try came 14 s later.
So hosts would have stayed on the servers just when those were overloaded.

A relay now keeps its wins against the direct route, and is given up once its late answers add up to a second. We chose a time and not a count, so that a relay that
takes seconds still goes at once. (`TestAHostThatGoesDirectReturnsToARelayThatIsSometimesLate`)

| | Runs that failed | Cases that failed |
|---|---|---|
| Before | 7 of 8 | 18 of 48 |
| After | 1 of 9 | 6 of 54 |

Other work shared those cores, so the runs were not starved equally. In the one that still failed, three cases waited over a minute for a single save. The test takes 16 s
of processor time in 20 s on a quiet machine, and with much less than that its sixty servers do not even become ready.

## A test that asked for more than R28 promises

`TestAServerThatMissedARevocationAsksItsPeersFirst` needed a peer to start within the three seconds for which a server waits for news. It also asked once, just after a start,
through a door that hung up if the server took 50 ms to accept. No real machine promises either. We found both by reading, and could not make the test fail.
It now runs with the same steps and times on a simulated clock, which starvation does not move, and the door hangs up only while its server is down.
It fails if the server does not wait, waits for only 100 ms, or waits for ever.

## Two that did not fail again

`TestRottenRecordsAreRepaired` passed over 60 starved runs, also one in which its process was stopped for 93% of the time, and 200 with pauses at random points, which change the files
that it spoils. It used the same door. `TestThreeServersGetLittleOfAnEmitter` passed about 190 starved cases. Its emitter's peak rose to 60 MB, where 64 are allowed, and no other limit came near.
The emitter raises its limit on the heap to twice what seems to be in use, which a slow collection can overstate. That is a guess.

## What was found later

| Test | Cause | Fix |
|---|---|---|
| `TestRebuildingAllHostsAsksOneQuestionForFifty` | The count of questions grew with the time that the rebuild took. | [In the fetcher](bugs/questions-follow-the-clock.md) |
| `TestAHostOutlivesRelaysThatAreAllHostile` | With slow servers, a host never went direct. | [In the race of the routes](bugs/never-direct-to-slow-servers.md) |
| `TestThreeServersGetLittleOfAnEmitter` | The heap's limit and the program's pages came to 62 MB. | [A lower limit](bugs/emit-limit-without-margin.md) |
| `TestAFloodOverASlowLinkLeavesOnlyAShortBacklog` | A backlog had no bound before the first save. | [In the gauge](bugs/backlog-before-first-save.md) |
| `TestRottenRecordsAreRepaired`, and others with a server down | The bench accepted calls for a stopped server and hung up, so its peers made one handshake after another. That test itself was never seen to fail by it, but four of its neighbours were. | A stopped server's port refuses calls. |
| `TestAWordListsWhatIsHeldOnceThatIsDurable` | Its full disk claimed to have room. After each measurement the server took offers again for up to 100 ms, and an offer made just then was never refused. Offering just then made it hang every time. | The disk tells the truth once the commit is stuck. |
| `TestFleet` | After five minutes its stopped hosts counted as silent. | It passes `--silent-after`. |
| `TestSchedules` | A schedule counted as hung after three real minutes. | It is hung after that much processor time, or that long asleep. |
| `TestNoAttackStopsAServerOrTakesItPastItsMemory/dripping` | No key ran out of processor time unless the machine carried 40,000 drips a second. | One key makes no pauses. |
| `TestAHangUpStopsTheStreamCleanly` | It skipped itself under `nohup`. | It has its emitter take the signal there too. |
