# One queue for all tests

**Part.** Doubting.

**Subject.** How all checks came to run from one queue, and which tests run on a fake clock.

**Status.** Partly replaced by [cores-of-their-own.md](cores-of-their-own.md).

The queue has since come to give each job [cores of its own](cores-of-their-own.md), and to run each test once.

## The problem

All of `.ci/run` took 33 minutes on 32 cores, and failed by chance about once in twelve runs. Its six stages ran one after another, most packages shared two lanes of sixteen cores, and within
a package the serial tests ran alone. The machine was about a third busy. Forty fixes were once taken out again because a red run left no time for another.

## What was changed

**One queue.** `tools/queue` has `go test` build each test program once, and then runs each test of the crowded packages, and each slow test, in a process of its own. It starts the longest first, by the times of an earlier run.
It starts another while both the recorded use of the running jobs and the measured use of the cores are under four fifths. The record is needed because a test's load comes seconds after its start, and the measure because the record ages.
Builds, linters and the simulator's schedules mind no delay, so they run at the lowest priority and fill what is left.

We first thought to let the run of 40,000 hosts join the others. Beside other work it left 294,178 entries unsaved at its end, so it runs first, with only those background jobs beside it.

**No empty repeat.** Most tests in `test`, `test/operator` and `test/callers` only drive the two programs, which were built without the race detector. Their second run watched the harness alone. The dearest, the attacks on one server's memory, took 1,553
processor seconds. They now run once. A test that opens an emitter, a server or a rebuild in its own process still runs twice: the queue follows the names that it uses. We did not drop the plain run of those, since the detector changes their timing.

**Programs with the detector.** Six tests run again on programs that are built with it, which no check had done before. At first their servers took a minute to start, because the advice about huge pages allocates gigabytes that the detector then touches. Such a build now leaves that advice out.
One case that weighs `emit` is left out of that run, and stays in the plain one.

**The fake clock.** Twenty-eight of the emitter's tests that mostly wait now run under `testing/synctest`, on a network in memory, with their checks unchanged. Each then passed 30 runs of 30 on a busy machine.
A trial had moved 83. We left the others on the real clock: work takes no time on the fake one, so it cannot show slowness that work causes, and some tests should still use real sockets.

| Seconds; the real runs shared two cores | Real | Fake |
|---|---|---|
| `TestAHostWithoutRelaysKeepsUpOverASlowDirectRoute` | 61 | 2 |
| `TestAWaitThatSpansTheTurnOfAnEpochOpensTheWindow` | 53 | 8 |
| `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun` | 48 | 4 |

The second was one of the two that failed by chance. With its process stopped for 35 ms in every 135, it had failed 5 of 6 runs on the real clock, and none of 6 on the fake one.

The test of a slow seventh server, and that of hanging liars in an expiry, followed when each had failed on a busy machine.

## What it takes

| All of it, in a fresh clone on 32 cores | Seconds | Processor seconds | Other work on the machine |
|---|---|---|---|
| Before agreement, with the empty repeats of `test/operator` and `test/callers` | 1,569 | 22,507 | much |
| With agreement | 1,832 | 25,730 | much |
| With agreement, at a5a9ea01 | 1,162 | 27,901 | some |
| At 2207faf5 | 1,081 | 27,525 | none |
| At 90a5a68a, with [a cheaper detector](race.md#arithmetic-and-threads) and 80 more jobs | 1,071 | 26,802 | none |

Only the last two of those runs passed. The code of 2207faf5 then failed three jobs on another machine: for [a real loss](bugs/ballast-gave-just-enough.md), [a real fault of the votes](bugs/vote-unknown-just-after-a-start.md), and [one of the lab](bugs/lab-judged-an-old-comparison.md).
So one pass says little, and the queue can now repeat its tests. Six runs of each job of under four processor seconds, 5,392 in all, had no failure at a load of over 100.

**The aim of 15 minutes is missed.** The run of 40,000 hosts has the machine to itself for nearly four minutes, of which over one goes to making their keys. The rest is bound by the processors, and about half of it is the race detector.
Making those keys without a sync for each file was no clear gain: 69 and 73 s, against 80 and 94, on machines that were not equally busy.

What is left to try: start the other tests while the keys are made, and give the detector smaller cases of the dearest tests, which `.ci/times` lists. The queue has not been tried on two cores.
