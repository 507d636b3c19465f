# What a return costs the fleet

**Part.** Keeping.

**Subject.** Why saves were slowest after three servers had returned, what a returning server waits for, and how fast it can catch up.

**Status.** Stands.

## The problem, and how we knew

In the fleet's runs the p99 was worst after the three liars had returned. We put that down to repair, which costs the peers 5 µs an entry, and meant to design a cheaper one.

**That guess was wrong.** In the five runs of 40,000 hosts whose counters we read, no server repaired a single entry while the load lasted. These are the profiles of two of the seven,
on real machines at 0d4cc111, as parts of all their processor time in two runs.

| % | Before the faults | While three are out | After their return |
|---|---|---|---|
| Reading and comparing lists | 3.8, 2.3 | 3.8, 4.8 | 4.9, 6.3 |
| Serving lists and questions | 1.2, 1.0 | 1.2, 1.0 | 1.8, 2.4 |
| The tracker and its views | 1.5, 0.2 | 4.0, 3.5 | 3.6, 5.6 |
| Visits, nearly all reading their own headers from the disk | 0 | 0 | **9.4, 3.9** |
| The search for lost entries | 0.7, 0.7 | 0.4, 0.4 | |
| **In all** | **7.2, 4.2** | **9.4, 9.7** | **19.7, 18.2** |

So the seven spent a fifth of their time on finding out that they lacked nothing. A peer that is behind ends its chain at a fingerprint which the others have forgotten after ten seconds,
and a peer with a hole cannot be compared from memory at all. Three such peers and one slow one are four doubters, and the stream is then visited.

A returned server listened after 2 s, and then read lists for 2 s before it took an offer. For the next twenty it took about three quarters of the live entries. Of its 5.2 cores, 1.05 opened checkpoints,
0.8 touched fresh memory, and 0.4 replayed. Over half of that last part went on reading back checkpoints that it held.

## The invariant

**A server that holds a marked epoch unbroken up to some index lacks nothing that was saved there** ([R24](../docs/protocol/catching-up.md#r24-ready-is-a-comparison-never-a-memory)).
That follows from R9, which the exhaustive model checks. `TestComparingPositionsPassesOverOnlyTheRivalsOfMarkedRecords` compares every pair of 512 disks under it, and an independent tester attacked it before it landed.

## What we changed

| Change | What it gains by itself |
|---|---|
| Positions are enough in a marked epoch. | The visits above, and most claims on a peer that is behind. A hole that spans two epochs still makes a claim, since a list shows only the last one's end. |
| A view is kept until something changes. | It was made twice a second, and lists come every three. In `BenchmarkReturn` the tracker took 0.7 to 0.9 s of seven, against 1.2 to 2.1. |
| A server votes once it has six peers' orders, and not their lists (R16). Opening checkpoints ahead only filled that wait, and is gone. | **Nothing in `BenchmarkReturn`,** whose peers have their lists ready: 5.0, 5.5 and 8.5 s until it is live, against 21, 5.5 and 5.0. On real machines the wait was 1.9 s. |
| Other work stops at 75% of the processors, and not at 80%. | 80% is where [the linger grows](linger-by-processors.md). So a linger that an outage had raised stayed up for as long as there was anything to repair: at a load of 110 of 255 in `TestTheLingerComesDownWhileOtherWorkFillsTheProcessors`, and now 0. The process's own bound of 65% is gone. |
| A replay does not read back a checkpoint that the server holds. The relay's copy gives only its hash, and is never stored. | 5.8 s of 9.8 in three servers' first portions |
| Repair goes on as soon as no relay has more. | Half a second at the end of each replay |

We first compared positions even where memory had another fingerprint. `TestRepairKeepsTheTrueBatchBesideARival` then failed: three servers that had stored a thief's longer branch no longer fetched the true batch.
No honest server comes to hold that, and R36 gives the others an empty disk. But a doubt that memory can see costs nothing, so it stays. Once the fingerprint is forgotten, such a server mends only when the host writes on.

### On real machines afterwards

At be547232, with much other work between, the seven used 3.0 to 3.2 cores after a return, which was no more than before it. A server that had been killed took offers a second after it listened, and all of the live load six seconds later.
It still replayed nothing while the load lasted: touching fresh memory for its heap and its store took a whole core, and so offers queued in front of it.

**It was also `starting` for 12 to 23 s, where that had been 2.** We had not foreseen that its first lists would now give way to the live writes, and its statements do not count meanwhile.
Those lists are no longer paced, which has not been measured on real machines.

## One pacer

There were three instances of `budget.Pacer`: for repair and the peers, for rebuilds, and for replays. Each took all the spare processors, and each had its own least rate. So a starved seventh server could lose three eighths of a core.

There is now one, with one line and one rate, which goes only by what the server sees for itself: its commits and its processors. The two reasons for the others were both about peers, and now bound only their part of the line.
Those are [the slow start](return-at-the-peak.md) for cold disks, and the relays' word that offers queue, which must not slow a rebuild. Three lying peers now take turns with a rebuild, where they used to take its spare processors.

**The link's grants remain a controller of their own,** and so does the pause while live offers queue. One rate for both would have a full link into a server slow the answers that go out of it, and hostile relays could do that at will.

## Liars and lost disks

A server that was taken over gets new keys and an empty disk (R36). So its absence is ninety days, and a lost disk's is scattered over as many. These are by arithmetic, for one taker under the fleet's load.

| Design | At the peers, µs an entry | At the taker | Bytes in for each restored | Verdict |
|---|---|---|---|---|
| Relays keep all that they pass, in memory | 0 | 1.4 | 1.2 | 22 MB for each second and relay, so a minute takes 1.3 GB. That serves the lab's liars, which keep their disks, and no real one. Not built. |
| The same on their disks | 0 | 1.4 | 1.2 | 1.9 TB a day on each relay, and it would hold hours of the ninety days. Not built. |
| Peers make the shares (R44) | 4 to 5 (measured) | 1.3 | 1.2 | Kept. |
| Three takers share one making | about 2 for each | 1.3 | 1.2 | Only for three new disks at once. It needs a maker that all three choose, and a cache that liars can fill. Not built. |
| The taker decodes (R15) | 2.6 to 4.2 (measured) | 4 to 5 | 4.1 | Kept. A maker that has a backlog declines, so the decoding already moves to the taker when the seven have nothing to spare. |
| The same from whole segments, in the order of time | 0.5 (a spike) | 2.6 | 3.4 | The best for the seven. But the servers' logs end at different moments, so the taker must join gigabytes, and it is a second sweep. A lost disk in a day would take 1 GB/s and six cores of the taker. Not built. |

We did not cap the peers' work at a tenth of their processor time. A tenth of nine peers repairs 0.65M entries a second, and a lost disk in a day needs 2.2M. They give what they have below 75%, which on the fleet's present machines is the least rate.

With holes of 15 s in 6,000 streams, `BenchmarkRefill` cost the peers 7.4 µs an entry on a crowded machine. Its profile is flat: an eighth is sending, a sixth reading, and a tenth decoding.

## Catching up within half the absence

**We miss that for short absences.** These are three runs of `workloads/three-return.json` with 1,600 hosts and three relays on 32 quiet cores.
Three servers were killed for 15 s, and every entry was then rebuilt past three liars. The load ended 11 s after their return. They did not alternate with [the earlier runs](replay.md#the-numbers), which took 18 to 19 s.

| | Target | |
|---|---|---|
| Seconds to catch up | 7.5 | **12.4, 11.8, 12.2** |
| p99 meanwhile, ms; it was 145 to 150 before the fault | 1.25 times | 167, 154, 170 |
| The seven's cores before the fault | | 3.6, 3.5, 3.6 |
| The same while the three catch up | 1.1 times | 3.8, 3.6, 3.7 |

We have not found why real processes take four seconds longer than the fake clock.

One server beside the fleet's live load, at 400,000 shares a second, pulled a backlog of 30M entries from forty relays:

    go test ./test/oneserver -run none -bench Return -benchtime 1x -linger 100ms -tick 6ms -for 21s -cores 0-15

| Three runs each | Eight cores | Sixteen |
|---|---|---|
| Seconds from its start until it stores 95% of live shares within 150 ms | 6.0, 4.5, 5.0 | 4.0, 3.5, 4.0 |
| Million entries replayed a second from then on; the target is 4 | **0.1, 0.7, 0.7** | **1.7, 2.2, 2.4** |
| The same in its best half second | 1.1, 2.3, 2.1 | 3.9, 4.1, 3.8 |

On eight cores the processors are the limit. The live load takes 4.5, and 4M entries would take 5.6 more, at 1.4 µs each. On sixteen it used about ten, so something else held it back.
We suppose that it was the disk, which then writes 1.2 GB/s, and did not check.

On the fake clock, 15 s took 8.6 to 9.1 s before these changes. The link needs 6.7 of those, since a replayed share has its proof, and the grants fill 94% of what is spare.
The start and the grants' first growth lose 1.25, and the end lost 0.65 to 1.1, of which half a second is now gone.

[Beginning the grants at the whole live rate](grants-from-the-live-rate.patch) just after a start gained another 0.4 to 0.6 s. But on links of 445 MB/s the p99 of the first second rose from 221 ms to 272,
and three cases of `TestRepairFillsWhatLinksHaveToSpareAndNoMore` failed. We did not keep it.

Three servers that were away for ten minutes were level after 295 s, where the target is 300. That is one run of 150 hosts on four crowded cores, in memory, and all 7.0M entries were then rebuilt past three liars.
The p99 was 623 ms meanwhile, and 553 during the absence.

**Liars cost the seven far more than a tenth.** With 1,600 hosts on 32 quiet cores, three acknowledged and dropped for 8 s, and the load went on for 13 s more. These runs alternated.

| | 68f4d1eb | bd53a7b7 |
|---|---|---|
| Seconds to catch up | 25.7, 16.4, 14.4 | 16.2, 15.4, 14.2 |
| p99 while they lie, ms | 342, 157, 162 | 152, 152, 154 |
| p99 while they catch up, ms | 729, 167, 183 | 188, 195, 177 |

The first of those runs was robbed of its processors, so nothing has changed here. The seven went from 3.3 cores to between 5 and 6, on a machine that had those to spare.

## What is left

- **Lists cost a healthy server 4 to 5% of its time,** or 0.17 cores: 7 µs for each stream of each list, nearly all of it waiting for memory. Only rarer lists would halve that, and promise a later notice of a hole.
  The search for lost entries now rests for 10 s in a fleet, and not 4, which should save 0.4%.
- **Repair is no smaller.** Two pacers and the opening ahead went, and the two new rules added more lines than that.
- **A start opens 40,000 checkpoints,** at 220 µs each on a quiet machine and 675 on the fleet's. [Keeping their secrets](kept-ticket-secrets.patch) would save a fifth.
