# The checks after the fixes of 93b3c97c

**Part.** Doubting.

**Subject.** The testers' scripts, the promise check, upgrades and fuzzers after a round of fixes, and what failed in them.

**Status.** Record.

A model that had written none of the fixes ran these on one machine of 32 cores, beside a whole run of the tests. Each failure is listed, also where a later run passed.
Most runs were on 6e7cb814, at a load of 250 to 1,200, and some on 32cdc294. Fixes followed both commits, so **none of this is a check of the last one**, and [much was not run](#not-run).

## What was found

- **A search with only `--since` lacked matches that `rebuild --since` gave.** That broke promise 80. The scenario `clocks` showed it, with 14 matches.
  It takes a running host whose clock was ahead before the window, and again inside it. The missing entries were truly sealed before the window, and claim a time after its start.
  The verdict was `open`, but no blind spot named them.
  A small script showed it at 93b3c97c, 4896868c and 6e7cb814, and not without the second jump. With [the fix](bugs/search-skips-what-a-fast-clock-dated-earlier.md), that script passed at 4b80c918. The scenario was not run again.
- **`make upgrade` could not check 73d2b7d9 or 93b3c97c.** Its part for a stopped cluster ended before any new program ran, for two reasons. Those releases sign no cut of its made-up history without `--by-servers-dates`, which it now gives.
  And it waits until no server is behind by any entry. In the one run that was looked at, all ten were `ready` and behind by one, probably the killed host's unsaved one. That wait was unchanged at 4b80c918.

## The testers' scripts

Each of the 101 scripts once showed a bug on the real programs.

| Scripts | Result at 6e7cb814 |
|---|---|
| 71 scripts, of every part | Passed. |
| 17 on readiness, stores, searches, audits, stops, holds and patterns | **Could not finish** at first, since twenty clusters shared about three cores. They passed when each had its own share. |
| RELP in an outage | Could not finish at first. Then it **showed the repeats**, with rsyslog's settings from before [the fix](bugs/relp-outage-repeats-the-window.md). It passed with the guide's. |
| A restart beside 200 logs that are rotated by date | **Could not finish**, twice: the lines of one rotation did not all come within its minute. With 600 files that took 34 s, and 37 s at 77ee9e86, and over a minute at 4896868c, all side by side. It passed at 32cdc294, with less load. |
| 4,097 purges | **No result.** It was ended on the starved cores, and a second run had not finished after 1,600 s. |
| Four scripts, of open bugs | **Showed** [the lost site](bugs/lost-site-loses-an-outages-entries.md), [the image with a hole](bugs/image-on-the-same-device.md), [the life that saved nothing](bugs/retiring-leaves-windows-open.md) and [the epoch that is dated ahead](bugs/epoch-dated-ahead-is-unavailable.md). The second and the fourth could not finish at first. |
| Six scripts, of limits | **Showed** [a line that is cut off](bugs/line-cut-off-unseen.md), [a rewritten log](bugs/rewritten-lines-are-not-read.md), [a missed revocation](bugs/missed-revocation.md), [an ended grant](bugs/ended-grant-and-clocks-set-back.md), [seven old disks](attacks.md#with-more-than-three-bad-servers) and [strays](bugs/strays-are-written-apart.md). The last could not finish at first. |

24 scripts were repeated at 32cdc294, most of them on clocks, audits, holds, purges and repair, which had changed since. 22 passed, and those of the strays and of the epoch that is dated ahead showed them again.

Three scripts had a step that the fixes have outdated, and copies were run with only that step changed. The purge of a twin now needs `recall --all-holds-placed`.
In the life that saved nothing and in the join that took back a renewal, an order that matches no life now exits with 4. Each script ran only its default case.

## The promise check

Fifteen scenarios ran on 6e7cb814 with the seed 970413, at a load of 500 to 1,200. That is 575,446 confirmed entries and 2,290 rebuilds. No confirmed entry was lost, and no false one was returned.

| Scenarios | Result |
|---|---|
| `expiry`, `stolen-cuts`, `stolen-purge`, `registrars`, `remote`, `random`, `many-disks`, `lives`, `liars`, `thief`, `frozen`, and `upgrade` from 93b3c97c | Held. |
| `clocks` | **Broke promise 80**, as told above. |
| `stolen-registrar` | **Broke 42 and 43.** Three servers were still catching up after 90 s, and four commands took up to 56 s. Starvation is the likely cause. |
| `near-clocks` | Held as far as it came, but **ran out of time**. |

At 32cdc294, with the same seed, `crashes` held: 12,038 confirmed entries and 92 rebuilds. Eleven other runs were ended before their results, to make room for the tests.
No finished run reached promises 5, 6, 14 or 36, among others. 34, 48, 68, 83, 89, 90, 117 and 123 were checked only one to four times each.

## The promise check again

The scenarios that had no result or no pass ran later, once each, on a machine with a load of 50 to 180. No confirmed entry was lost, and no false one was returned. Fixes of the store and the inputs followed both commits.

| Commit and seed | Scenarios | Result |
|---|---|---|
| 871cfe6c, 52255 | `power-cuts`, `clocks`, `quorum`, `restart-all`, `full-disks`, `holes`, `refills`, `last-four`, `signals`, `flapping`, `sites`, `slow-seventh`, `stolen-registrar` | Held. The self-test saw all its 29 faults. |
| 871cfe6c, 52255 | `dead-host` | **Broke 42**, by [an open bug](bugs/liars-keep-servers-unsettled.md): one server stayed unsettled until 17 s after the liars had gone. |
| 871cfe6c, 52255 | `disks` | Held for 99,851 confirmed entries, but **ran out of time** before its stage with over three liars. |
| 6903cfe7, 60109 | `slow-liars`, `dark-hosts`, `flood`, `busy-relays`, `deaf-relays`, `relays-hung`, `near-clocks`, `outage`, `crowd` | Held. |
| 6903cfe7, 60109 | `disks` | **No result.** It had not finished when the 1,000 s for these ten were up. |

An independent tester ran those of 871cfe6c. The others were started by one who had written some of the fixes.

## Tests that the fixes have changed

The changes to the tests of hidden entries, holds, near clocks and stops, and to the promise check's judgment of exhibits, were read for whether they are as strict as before. They were not run for this.

- Those that lost their mark demand what they did, and more. `TestNothingErasesWhatAnOrderMayOnlyHide` now reads through `Shown`, to which the hiding has moved. `TestWhatIsOnlyHiddenOutlastsNewDisks` demands that the servers still hide.
- The judge demands exactly `open` of an exhibit with an earlier release's batch, and exactly 0 of any other. A changed byte must still give 1. With `--old`, it takes any release for one whose batches do not commit to their keys.
- `TestLiarsAddNoFindingBelowAContestedCut` allows three more outcomes. Each has more valid entries than the least that it allowed before, and its exact expired range.
- The case `requests` of `TestAStopSealsWhatTheInputsHadAtTheSignal` is new, and was eased twice after it had failed. It now accepts counted refusals or `unreadable`, and sends 60 requests, not 200.
  The listener does turn a request away while 64 are unsaved. That this explains the 25 that were missing, with `dropped` findings, was not shown.

## Upgrades and the README

`make demo` and the README's commands worked in a fresh clone of 6e7cb814. `make upgrade` from e74b3cf8 found everything whole.
From 73d2b7d9 and 93b3c97c, the upgrade under load was whole. The stopped one **failed in its setup** eight times, as told above: twice for the missing cut, and six times at the wait.
A copy of the check that gives the flag, and waits for `ready` instead, then found both stopped clusters whole at 32cdc294.

A review found the check as strict with those two changes. Both are in its setup, on the old programs, and no judgment of the new ones changed. It still asserts that something was cut.
The wait demands less than it did, but a server that lacked a batch could only make the reading from four fail, never pass. The stopped clusters of 93b3c97c and 4896868c were whole at 871cfe6c, in one run each.

## Fuzzers

48 fuzzers are in packages that have changed since 93b3c97c, or read the store's frames. 37 of them passed a million inputs, and none failed: 32 at a872fddb, and five at 6e7cb814.
The packages of the inputs, the journal's reader, `proof` and `chain` changed after a872fddb, and of their fuzzers only `FuzzRead` had its million again.

## Not run

- `disks` and `dead-host` have no run that passed.
- Only 90 schedules of the simulator ran beside those of CI, and the planted bugs were not played as a whole.
- `workloads/recover-long-outage.json` was not run, nor were the testers' own scripts for random faults under load.
- Eleven fuzzers did not get their million: `FuzzLog`, `FuzzSegment`, `FuzzIndex`, `FuzzRecord`, `FuzzFileOfVotes`, `FuzzFrames`, `FuzzGreeting`, `FuzzShares`, `FuzzForgedEvidence`, `FuzzEvidenceReader` and `FuzzForgedBundle`.

The tests and these checks did not fit on one machine together. Part of the starvation was a mistake in how they were started: Linux shared the processors between process groups that had their own `setsid`, and `nice` counted only within each.
