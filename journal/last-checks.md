# The checks after the last fix

**Part.** Doubting.

**Subject.** The checks after the last fix, and what failed in them.

**Status.** Record.

All of these ran on 6a819ef, side by side on one machine of 32 cores, whose load was between 80 and 330. Only documents and one marked test have changed since.
Each failure is listed, also where a later run passed.

## Real clients, while real processes fail

A tester who had written none of the code ran each of the 25 scenarios of [the promise check](../test/promises/README.md) with the seed 930226, and `lives` three more times to get a re-keying.
That is 28 runs, 871,395 confirmed entries and 6,780 rebuilds. No confirmed entry was lost, and no false one was returned. The check's self-test saw all 17 faults that are planted for it.

| [Promises](../docs/promises.md#every-promise-by-number) | |
|---|---|
| 2, 28, 31, 37 | **Broken** in `stolen-purge`. While three servers lied, one `rebuild --all` withheld 67 entries that had been confirmed after a theft, and said `incomplete`. The next rebuild returned them. That fits [an open bug](bugs/silent-liars-withhold-after-a-theft.md). |
| 42 | **Broken** in `dead-host`, by [an open bug](bugs/liars-keep-servers-unsettled.md). |
| 1, 3 to 27, 29, 30, 33 to 36, 38 to 41, 43, 44, 46 to 49 | Held. 5, 8 and 34 were checked only one to three times each. |
| 32, 50, 51, 55 | No record reaches them. Their tests passed. |
| 45 | No record reaches it. Two of its tests passed, and one case of the third failed, as is told below. |
| 52 to 54 | Not reached. |

`make demo` and the README's commands worked in a fresh clone.

## The simulator

**39 of 5,000 new schedules failed** (`SEEDS=2000001-2005000`, 145,503 faults). Its judge was left as it is.

- In 38, a rebuild was `incomplete` and lacked saved entries, in 33 of them from four servers. To sort them, each was played again with a judge that accepts entries from after a theft if they are exported apart and the verdict is `incomplete`.
  All 38 then passed, so they are [the withholding after a theft](bugs/silent-liars-withhold-after-a-theft.md). They were not traced one by one. That judge is not in the project.
- In 2004761, a host and a copy of it wrote at the same time. One entry claimed a time in a window whose end the stream had passed already. The window was `open`, named that entry, and exported it apart, and a rebuild of the whole returned it.
  R23 demands that, but the judge expects it only after a jump of the clock. That seed fails at fdb66965 too.

## Soaks and fuzzers

100 of 100 schedules of `make soak` passed. Each of 34 fuzzers passed a million inputs. They are those whose decoder, or code that it calls, has changed since 258f806.
`FuzzForgedBundle` had its million in ten separate runs, and `FuzzForgedEvidence` in six. [The planted bugs](../docs/simulator.md) were played only in part, and on earlier commits.

## Tests that failed on the overloaded machine

With a load of about 250, parts of `.ci/run` were run beside all this, and these failed. Starvation is the likely cause of each, but that was not shown.

- `TestNoAttackStopsAServerOrTakesItPastItsMemory/questions`: a rebuild gave all entries, but heard fewer than seven servers, and so was `incomplete`.
- `TestRelaysAreAddedDrainedAndRevokedUnderLoad`: a command's output was not read within the second that the test allows after its end.
- Seven slow tests of `emitter`, at 0b6972a. Six missed a time limit. In `TestAWaitThatSpansTheTurnOfAnEpochOpensTheWindow`, two of 48 windows were `intact`. Its cause is told below.
  All of `make slow` then passed on 6a819ef, with a load of about 110.

## The whole of `.ci/run`

It was run on 00e88661, in a fresh clone, and **failed**. The linters, the build, `make test` and `make race` passed. Two tests of `make slow` did not.

- One failed on the quiet machine, for [a stall of repair](bugs/repair-stalls-on-a-narrow-link.md) that is older than the last fixes.
- `TestAWaitThatSpansTheTurnOfAnEpochOpensTheWindow` failed while the search for that stall kept the machine busy. Under load it fails in 3 of 28 runs, at fdb66965 and at 00e88661 alike, and with little load it passed 16 of 16 at each.
  Its `fill` takes a wait of 30 ms for a full buffer. In all six failures the entry that should have waited was taken within the window, so `intact` was right. The test has not been mended.

`workloads/many-hosts.json`, which that run did not reach, passed by itself at the same commit.
