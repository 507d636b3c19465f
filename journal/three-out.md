# With three out, a strained server does nothing else

**Part.** Saving.

**Subject.** When the seven that are left put off repair, replays and lists, when the linger grows, and what a returning server spends its first seconds on.

**Status.** Stands.

## The problem, and how we knew

Other work stood back only once offers queued for 75 ms. But hosts linger longer from a queue of 10 ms on. A server that had lagged while ten were up thus began to catch up just when
three left and every save waited for it, and it found the width of its link by filling it. On real machines such a server repaired 60,000 entries a second, and took in 20 MB/s more than its peers.

It also went on when there was a backlog. With a queue of 140 to 160 ms in front of it, one repaired 16,000 to 56,000 entries a second for five seconds. Its fetches had been in line before the pause began.

## What was built

1. **While three peers are out and the linger is above its least, a server under a heavy load acts as if it had a backlog.** Repair, replays, resending, lists and merges then wait, and its peers get the least rate.
   No mechanism is new. The time comes out of [R17](../docs/protocol/catching-up.md)'s third: 40 s at once, which leaves ten for a true backlog, and then 80 s in which all of it is earned back.
2. **What was begun stops too:** fetches that are in line, the checks of a replay, the second look at a list, and the search for lost entries.
   With only the fetches stopped, a weak server of the real fleet still replayed 30,000 to 70,000 entries a second for nine seconds, and spent 0.35 cores on lists and that search.
3. **A ready server reads a returned peer's list only after the pause.**

These are the p99 of each second in ms, on the fake clock of `test/scale`. It has 300 hosts, three relays and links of 400 MB/s at the fleet's size. One server has 200 for the first six seconds, and then 310.
Three lie from second 6 to 16. Each row is one run.

| | Seconds 9 to 15 | The two after the return | Entries replayed while three are out |
|---|---|---|---|
| abd86f5f | 183, 217, 213, 222, 228, 218, 246 | 378, 282 | 3,303 |
| As built | 177, 170, 164, 158, 152, 147, 170 | 342, 290 | 0 |

That gain is the first change's, since that server fetched nothing in either run. The second and third were not timed by themselves. The model overstates a return, because its handshakes are not scaled down.

**The price.** Three liars beside a strained fleet can slow repair by a third, as hostile relays could before. And an outage of over 40 s has the old behaviour for two thirds of its time.

## What failed, and our wrong guesses

- **We first asked whether seven peers keep up,** as the collector does. In the real fleet three weak servers lagged from the first seconds on, so the others would have spent their 40 s before any fault.
  A peer now counts as out if it stores under half as much as the sixth best, which the linger's rule knew already.
- **A returned peer's list first took a turn among the others.** An independent tester saw that three peers which keep failing would each take one a second, and push the honest lists off without bound.
- **The pause also put off the store's rewriting,** which then caught up on all seven at once. They wrote up to 1,750 MB/s, with syncs of 120 to 650 ms, and that was the slowest 1% of a real run.
  Rewriting now gives way only to its disk.
- **Questions needed no change.** They had taken 20 MB/s of a starved link at 6b9aa421. With one of seven at 150 MB/s for eight seconds, and saves 5 s late, the model of abd86f5f asks none meanwhile.

## The linger

### Where the links set it, the rule stays

We suspected that the rule holds the linger too high, since idle servers repeat the load in force and let it sink only over 12 s. These are single runs of the whole fleet, on one cluster whose links carried about 300 MB/s.

| | Into a server before the faults, MB/s | p99 before the faults, ms | While three are out |
|---|---|---|---|
| The rule: about 77 ms, and 115 with three out | 284 | 291 | 465 |
| Held at 64 ms | 293 | 281 | **10,355** |

So the links set the linger there, and the processors did not: the sound servers had two to three cores idle.

Sinking in 3 s gains nothing in the model. With three dead, and one link that falls from 365 to 280 MB/s for one second in six, the median and p99 were 127 and 208 ms, against 124 and 205.
A shorter linger between two such spells leaves less room for the next.

A least linger for large fleets might keep weak servers from lagging while ten are up. But in a run whose linger was near 100 ms, three lagged all the same. We did not build it.

### Where the processors set it, it grew too early

On the next cluster the links had room. One of the seven had slow memory, was 76 to 85% busy with hardly any queue, and held the whole fleet near 135 ms. Undisturbed seconds then had a p99 of 290 to 320 ms, against 230 to 260 at 80.
The limit of 80% had been a guess. These are all seconds of honest servers in five runs of the fleet, apart from those with half a core stolen or a sync of over 15 ms.

| Processors taken, % | Seconds | The queue in front, ms: median, p75, p90 | A commit's oldest record waits, ms: median, p90 |
|---|---|---|---|
| 60 to 64 | 465 | 0, 0, 0 | 12, 14 |
| 72 to 76 | 187 | 0, 0, 12 | 14, 17 |
| 76 to 80 | 125 | 0, 0, 4 | 15, 18 |
| 80 to 84 | 89 | 0, 14, 57 | 18, 21 |
| 84 to 88 | 62 | 1, 18, 35 | 21, 24 |
| 88 to 92 | 40 | 17, 70, 158 | 24, 32 |
| More | 18 | 34, 92, 156 | 26, 30 |

**The limit is now 86%.** That half core is 105,000 shares a second, or by arithmetic up to 55 ms of linger, for about 5 ms in each commit and a short queue now and then.
The correction is 2.5 times the excess, where it was 1.75, so that a full machine answers as quickly as before. The model of `linger_test.go` settles as it did.

This limit was not timed by itself on real machines.

## A share costs what it did

We followed the profile, and built nothing. In the real fleet a sound server's time is 10% hashing, 8% waiting for memory that it has asked for, 11% system calls, 6% checkpoints and 6% rewriting.
Nothing else is over 5%, and the earlier attempts on [each of those](intake-cost.md) gained 4% at most. The target of 5.5 µs is missed.

## A returning server

On real machines at abd86f5f, two of three took the whole live load four to five seconds after they listened. The third had a core stolen, and never did. Those of a later cluster needed five too. [A slow disk](behind-a-slow-sync.md) could hold one back for good.

In `BenchmarkReturn` with 40,000 hosts, its first seven seconds take 18 of processor time. A quarter is the public-key work for its hosts' checkpoints, a seventh is lists, a tenth is fresh memory, and the collector has 2%.
So on five free cores it cannot be live in under three seconds, and no one part would gain more than one.

## What is left

- The seven still collect together once a minute in an outage, which cost one second with a p99 of 465 to 569 ms. Their garbage is 125 MB a second, and has no large source.
- Each batch that a host resends to a lagging server has nine peers read a header from their disks. That was 3% of a sound server's time.
