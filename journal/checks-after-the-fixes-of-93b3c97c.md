# The checks after the fixes of 93b3c97c

**Part.** Doubting.

**Subject.** The testers' scripts, the promise check, upgrades and fuzzers after a round of fixes, and what failed in them.

A model that had written none of the fixes ran these on one machine of 32 cores, beside a whole run of the tests. Each failure is listed, also where a later run passed.
The first runs were on 6e7cb814, at a load of 250 to 1,200.

## What was found

- **A search with only `--since` can lack matches that `rebuild --since` gives.** That breaks promise 80. The scenario `clocks` showed it, with 14 matches.
  It takes a running host whose clock was ahead before the window, and again inside it. The missing entries were truly sealed before the window, and claim a time after its start.
  The verdict is `open`, but no blind spot names them. The second reading passes over all numbers up to the last that the first has given, and not only over those that it has given (`beginAgainAfter`).
  A small script showed it at 93b3c97c, 4896868c and 6e7cb814, and not without the second jump. So [an earlier fix](bugs/search-withholds-after-a-fast-clock.md) was not whole.
- **`make upgrade` could not check 73d2b7d9 or 93b3c97c.** Those releases sign no cut of its made-up history without `--by-servers-dates`, so the part for a stopped cluster ended before any new program ran.

## The testers' scripts

Each of the 101 scripts once showed a bug on the real programs.

| Scripts | Result at 6e7cb814 |
|---|---|
| 71 scripts, of every part | Passed. |
| 17 on readiness, stores, searches, audits, stops, holds and patterns | **Could not finish** at first, since twenty clusters shared about three cores. They passed when each had its own share. |
| RELP in an outage | Could not finish at first. Then it **showed the repeats**, with rsyslog's settings from before [the fix](bugs/relp-outage-repeats-the-window.md). It passed with the guide's. |
| A restart beside 200 logs that are rotated by date | **Could not finish**, twice: the lines of one rotation did not all come within its minute. With 600 files that took 34 s, and 37 s at 77ee9e86, and over a minute at 4896868c. |
| 4,097 purges | Ended before its result, on the starved cores. |
| Four scripts, of open bugs | **Showed** [the lost site](bugs/lost-site-loses-an-outages-entries.md), [the image with a hole](bugs/image-on-the-same-device.md), [the life that saved nothing](bugs/retiring-leaves-windows-open.md) and [the epoch that is dated ahead](bugs/epoch-dated-ahead-is-unavailable.md). The second and the fourth could not finish at first. |
| Six scripts, of limits | **Showed** [a line that is cut off](bugs/line-cut-off-unseen.md), [a rewritten log](bugs/rewritten-lines-are-not-read.md), [a missed revocation](bugs/missed-revocation.md), [an ended grant](bugs/ended-grant-and-clocks-set-back.md), [seven old disks](attacks.md#with-more-than-three-bad-servers) and [strays](bugs/strays-are-written-apart.md). The last could not finish at first. |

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

Six more were ended before their results, to make room for the tests.

## Tests that the fixes have changed

The changes to the tests of hidden entries, holds, near clocks and stops, and to the promise check's judgment of exhibits, were read for whether they are as strict as before. They were not run for this.

- Those that lost their mark demand what they did, and more. `TestNothingErasesWhatAnOrderMayOnlyHide` now reads through `Shown`, to which the hiding has moved. `TestWhatIsOnlyHiddenOutlastsNewDisks` demands that the servers still hide.
- The judge demands exactly `open` of an exhibit with an earlier release's batch, and exactly 0 of any other. A changed byte must still give 1. With `--old`, it takes any release for one whose batches do not commit to their keys.
- `TestLiarsAddNoFindingBelowAContestedCut` allows three more outcomes. Each has more valid entries than the least that it allowed before, and its exact expired range.
- The case `requests` of `TestAStopSealsWhatTheInputsHadAtTheSignal` is new, and was eased twice after it had failed. It now accepts counted refusals or `unreadable`, and sends 60 requests, not 200.
  The listener does turn a request away while 64 are unsaved. That this explains the 25 that were missing, with `dropped` findings, was not shown.

## Upgrades and the README

`make demo` and the README's commands worked in a fresh clone of 6e7cb814. `make upgrade` from e74b3cf8 found everything whole.
From 73d2b7d9 and 93b3c97c, the upgrade under load was whole. The stopped one **failed in its setup** in all five tries: twice for the missing cut, and three times because the old servers had not caught up within 15 s.

## Not run

The other scenarios, the simulator, the planted bugs and `workloads/recover-long-outage.json` have no result yet. Nor have all the fuzzers.
