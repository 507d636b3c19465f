# Tests of rates and waits that do not depend on the machine

**Part.** Doubting.

**Subject.** Which tests of a rate or a wait moved to a fake clock or to the runtime that repeats, and the one that went blind there.

**Status.** Stands.

Ten tests asserted a rate or a wait. Three were on a fake clock already and had still failed by chance, one with 311 MB/s against 310. Such a clock fixes neither the order of goroutines nor any random choice.
Their servers also paced themselves by the cores of the test's machine.

| Option | Outcome |
|---|---|
| Wider limits, or the best of several runs. | Not built. Either eases the test. |
| Benchmarks. | Not built. Nothing would fail. |
| `internal/lab/repeatable` builds the test's package on [the simulator's runtime](simulator.md), and runs the one test there with seeded randomness. | Chosen for those three. Their servers have 32 cores, as they had in CI. |

The doubling gave the same table in two runs, and three cases of repair the same times to the nanosecond. Each test now has one thread and a build of its own: the two scale models take about 70 and 110 s on a busy machine.
**Any change to the product draws them anew,** as it does the simulator's schedules. A model that is near its limit can then fail after an unrelated change, but it fails every time, and can be traced.

The others only needed a fake clock. We put the old bug back for each, and compared.

| Test | Bug put back | Real clock | Fake clock |
|---|---|---|---|
| `TestCatchingUpAsksEachPeerOneQuestionForFiftyHosts` | Parts wait for no company. | not run | Fails, with 248 questions where 60 are allowed. It has 13 without the bug. |
| `TestRebuildingAllHostsAsksOneQuestionForFifty` | The same. | not run | Fails, with 1,978 where 40 are allowed. It has 13. |
| `TestOneThiefAndOneLiarCannotStarveRepair` | A visit has no window. | Passes. | Passed, since repair checks no signature in a marked epoch. With unmarked ones too, it fails: the server is not ready after 66 s, where it takes 27. |
| `TestOneStolenHostDoesNotHoldUpAnothersResending` | All resendings share one window. | Passes, also at 42feac1f. | Passed, since streams still took turns, which cost only 100 ms. It now allows 50 once the thief has settled in, and fails. It takes 10 without the bug, and 20,000 with one queue as well. |
| `TestAServerDoesNotWaitForAHostThatHasNothingToResend` | None: the code that waited is gone. | | |
| `TestThreeLiarsCannotMakeHonestRelaysHangUpOnAHost` | A host has 3,200 offers open, and a relay passes on all refusals. | Fails, 3 of 3. | **Passes, 3 of 3.** |

So the last one stays on the real clock, where it takes 4 s of the 30 that it may. We infer that its bug needs the honest servers' work to take time, and did not trace that.
The two that pass on both clocks show nothing about the move. Either we put back too little, or another defence now covers for those.

The rebuild of 2,000 hosts still runs on real processes too, for its content. The tenth test went with the peer check.
