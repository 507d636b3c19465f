# Each test once, on cores of its own

**Part.** Doubting.

**Subject.** Why the queue pins jobs to cores, which tests run under the race detector, and how `make test` is chosen.

**Status.** Stands.

## The problem

`.ci/run` took 30 minutes on 32 cores, and about every second run failed in one job of 2,455. Half of its 51,073 processor seconds went into running tests again under the race detector.
`make test` had 14,400 of them, which is over an hour and a half on two cores.

[The first queue](one-queue.md) started jobs by their average use, and let each run anywhere. We found a second cause of its starved tests. Where `kernel.sched_autogroup_enabled` is 1, Linux shares a core evenly among sessions, and
`nice` counts only within one. Each server of the lab has a session of its own, while all tests, with their emitters and rebuilds, stayed in the queue's. So beside two hundred servers, all of those together had the weight of one.

## Cores

| Option | Outcome |
|---|---|
| Start fewer jobs at once. | Not built. A burst of one job still starves another, and the session would remain. |
| A control group for each job. | Not built. It needs root. |
| Each job on the real clock gets its own cores and its own session. What only computes, or has a fake clock, runs anywhere at the lowest priority. | Chosen. The measure of how busy the machine is could then go. |
| At least two cores for each job. | By the recorded times that is 2,400 core seconds more. The 43 jobs under `test` that mostly wait passed on one core each, on a machine with a load of 100. |
| 18 cores for the run of 40,000 hosts. | A wrong guess, taken back: its load [fills 32](sweep.md#tuning-it). It has all cores, while the tests are built. |

A job gets its recorded average and half a core, rounded up, and a single core only if it uses under two fifths of that. One without a record gets four. The widest start first, so the cores that one frees always suffice for the next.

The price is cores that are held and idle. We first gave each job a quarter more than its average, and most of a core besides. By the old times, the jobs on the real clock then held 26,600 core seconds and used 13,900.
In a whole run the background had run out after twelve minutes, and a third of the machine stood idle from then on. It took 22 minutes and 20,800 processor seconds, beside other work, and no job of its 1,899 failed by chance. With the present rule they should hold 22,800.
We think that enough, since some 900 jobs had passed under the first rule while other work kept the machine at a load of 100 to 200.
The queue no longer yields to other work on the machine, and cannot keep that off a job's cores.

## The race detector

The server's, the relay's and the emitter's packages run under it, and only so, unless they are in `make test` too. A test that takes over 60 processor seconds that way runs without it, which is true of about 30.
The store's, the votes' and the sender's tests became jobs of their own, so that this holds for each test and not for the package.
All else runs without it: the attacks, the investigator's tools, the simulator's ten racing schedules, and the six tests on racing programs. A race that only those meet shows first in `make race`.

## `make test`

| Option | Outcome |
|---|---|
| `go test -short`, with a skip in each dear test. | Not built. Hundreds of tests would need it, and each one that forgot it would make the command slower for good. |
| A list of names. | Not built. It would never grow. |
| All jobs under a fixed cost. | Not built. Their sum grows with the suite. |
| A tour of eight tests on real processes, the packages of the protocol, the inputs and the commands, and then the cheapest jobs until 200 s are used. | Chosen. The rest of CI is defined as all that is not in it, so no test can fall between the two. |

Its 417 jobs took 195 s on two cores that were shared with a load of 100, after 160 s of building. One of them compiled a program for 67 s, since its recorded time was from a full cache. It now has that time, and is left out.
`.ci/run` holds `make test` to two cores while the rest has the others, so each run shows that it still passes there.

## The simulator was half as dear again, not three times

Its job had gone from 1,240 recorded processor seconds to 4,102. We played both commits on one machine, with the profiler on, at loads of 40 to 200.

| Processor seconds | Seeds 1 to 16, side by side | Seeds 1 to 200 |
|---|---|---|
| f12e8b8d, recorded as 1,240 | 127 | not run |
| 19105ada, recorded as 4,102; for the 16 seeds, the same product at 42feac1f | 188 | 1,913 |
| With the two changes below, and without writing without agreement | not run | 1,691 |

**The 4,102 did not come back, and we cannot account for it.** We guessed at a crowded machine, but the median of the other jobs had risen by only a fifth between those records.
We guessed that the test had played on beyond 200 schedules, but it had seen every event by then. The job also compiles the simulator, and its workers run ahead of a slow schedule. Neither was measured.

One fault took 12% of the 200. A thief of a registrar erases his keys far ahead, and `EraseThrough` signed the certificates of every node that it passed over. It now skips those nodes, and leaves the same tree.
That took seed 8 from 45 s to 11. The simulator's memory of good signatures also missed those that TLS makes, which cost 4.6%, and now has them.
What is left is flat: 17% for handshakes, 11% for the liars, and 4% for the judge's search of the disks.

## A rebuild that heard fewer than seven servers

That was the case `fragments` of `TestNoAttackStopsAServerOrTakesItPastItsMemory`, while the server under attack logged that it had no memory for callers. We looked for a fault of the product, and found none.

| Guess | What we saw |
|---|---|
| The server refused the investigator for lack of memory. | It logs that in the runs that pass too, since the attacker has 1,500 connections and it has room for 784. No dial of an investigator was refused in 24 traced rebuilds. |
| A slow handshake loses its place to the attacker's. | With a pause of one second in each of the rebuild's handshakes, 12 of 12 rebuilds were intact. |
| The investigator's questions queue behind the attack. A rebuild of three entries took up to 6 s. | No question took as much as a second. The other seconds passed in the test's own process, which is also the attacker. So do those of its bystander's p99. |
| The server was starved, since it shares the test's session and its peers do not. | The unchanged case passed on one core and on two. Beside five busy sessions on two cores it failed: the server said that it had been paused, and a handshake with it timed out. |

That last run failed at an earlier step, the new host's save, so the very failure was not brought about again. Three servers are silent in this test, and the one under attack is needed. The test is unchanged.
