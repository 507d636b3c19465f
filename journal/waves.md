# A server's tail: waves, lanes and collections

**Part.** Saving.

**Subject.** What makes a server with idle cores fall behind, what was changed, and why the ledger is still no "book".

**Status.** Stands.

## The problem, and how we knew

[On the fleet's machines](where-the-time-goes.md) the second sync took 13 ms with its wait, and the signature 7, where 1 each would do. Servers seemed to read late beside idle cores.
We read traces of the scheduler, from the rig and from those machines, and their profiles of processor time and of the heap.

| Suspect | What we found |
|---|---|
| Beats in series | True. A record waited for the end of a beat three times after it had been read. |
| One goroutine that stores | True while a server catches up. It ran for 84% of the time, and the readers waited for it. On the fleet's machines a record took it 1.2 to 1.4 µs. |
| Collections | **True, and the largest.** Four of the seven needed servers collected within the 15 s in which three were out. |
| Sweeps | Each took a core for 90 ms at once, every four seconds, in the rig. |
| Locks | No. In no trace did a step wait for one for more than 6% of its time. |
| Reading late | Mostly not the server. The weakest one's batches were read after 54 ms at the median and 355 at the p99, and a ping without the product took 57 and 316. A sound one had 23 and 72, against 34 and 84. That queue is in front of the socket. |

## Waves

Relays are read in rounds, so a fleet's records move in waves. Each step now takes a wave as soon as it is in. Votes are synced when the round ends. Records are
committed, and receipts signed, once the step before has run out of work with three quarters of a usual beat's records. What is left over waits for a beat and a quarter at most.
Below 512 records in a beat, all goes by the clock as before.

| Option | Why, or why not |
|---|---|
| Short beats always | They gain about as much time, for [a tenth more processor time](intake-cost.md#longer-beats). |
| A group as soon as it is large enough | It cuts each wave in two, and the rest waits for the next. |
| At most one group in a beat, but at any moment | It settles on the first small echo from the own site, and the wave then waits. |
| **A group at a lull, if it is most of a beat** | Chosen. There are about as many syncs and packets as before. |

| Waves alone, one run each | c7bc8662: p50, p99 in ms | With waves |
|---|---|---|
| The rig, eight cores | 49, 74 | 49, 72 |
| The rig, four cores | 56, 81 | 51, 76 |

These are medians of single servers under the whole fleet, before the faults, in ms. The clusters differ, so servers are compared by their disks.

| A synced write of votes, and of shares | First sync with its wait: before, after | Second sync with its wait |
|---|---|---|
| 1 and 2 | 5, and 4 to 5 | 8, and 5 to 8 |
| 1 or 2, and 3 | 6 to 8, and 5 to 8 | 10 to 12, and 8 to 13 |
| 2 or 3, and 5 | 9, and 9 to 11 | 14, and 13 to 18 |

The signature's median fell from 6.8 ms to 3.2, 3.4 and 3.5 in three runs, and its p90 stayed at 11. **We had expected 11 ms in all, and got about 5 on a sound server, and 3 or less on a weak one.**
For the server that came seventh, the two syncs had medians of 18 ms before and 19 to 21 after, on worse machines. A trace shows why: echoes come spread over the whole beat, so agreement is no wave.

## Storing in lanes

Each stream has one of three lanes into a commit, with a lock and counters of its own. From 512 decisions on, three goroutines store side by side. A stream's records keep their order.

A server that is behind has many open votes in each stream, and compared each record with its neighbours again as it stored it. But votes that were cast are no rivals of each other.
In `BenchmarkBeat`, with both versions running at once, storing 1.6 s behind took 1,073, 1,012 and 1,068 ns, and now 764, 742 and 747. Without a lag nothing changed.

After a stall of 700 ms in the rig, a server of eight cores was level again in 0.39 s before, which is three times the live rate, and all its cores were busy. So lanes can gain little there.
On sixteen cores, with all of this page's changes, two pairs took 0.73 and 0.44 s before, and 0.23 and 0.25 s after. That is about four times the live rate. The first pair was still touching fresh memory.

## Collections

Three faults made needed servers collect:

1. **A server counted as idle under the whole fleet.** The rule went by its garbage, of which there had come to be so little. It then collected once a quarter of its room was used, needed or not. That rule is gone. A server without votes is simply not needed.
2. **The runtime collects every two minutes,** at another moment on each server. With a floor, it now does so only at the heap's limit.
3. **A real server makes 200 to 330 MB of garbage a second, where the rig's makes 50.** We saw that only after the first two were mended, when all seven still collected, together, in seconds 42 and 57.

| One server's 19 GB in that run | GB | |
|---|---|---|
| Copies of a stream's holdings, for lists | 3.5 | They now lie in memory that is used again. |
| The rest of reading, writing and judging lists | 3.6 | |
| Questions about late echoes | 1.7 | |
| Opening and parsing checkpoints | 2.0 | Half is inside `crypto/hpke`. |
| Ballots and boxes, as the backlog grew | 1.0 | |

In the next run a sound server made about 120 MB a second. Others had made lists and questions cheaper too, and no server was as far behind.
**In both later runs of the whole fleet with three out, no server collected during those 15 s.** In a long outage they still will, together, about once a minute.

Those copies at first had no room for more spans. A server that relays had skipped has holes in every stream, and spent 2% of its time on growing them. They now have that room.

### Collecting on fewer threads lost

The two collections above marked 3.5 million objects in 2.2 GB, and took 2 to 2.5 processor seconds within 0.7 to 0.9 s. The collector takes a quarter of the threads, which is three of twelve on eight cores.
[The patch](collect-on-fewer-threads.patch) runs a collection on only as many threads as the server has been using or leaving idle, which was 5 to 7. We expected it to take twice as long, and to leave no queue.

| | All threads | Fewer |
|---|---|---|
| The rig on five cores, collecting every 3 s: p99 in ms | 149, 139, 133 | 147, 159, 120 |
| The fleet's machines: the queue in ms around a collection, where there was none before: median, most | 68, 618 (40 collections in four runs) | **222, 393** (16 in three runs) |

The clusters differ, but nothing spoke for it. We suppose that the work lacked threads, as it did [with six](intake-cost.md#spare-threads). The number cannot be lowered for a collection's start alone, since the runtime changes it only between two.

Touching the floor took a core for 25 s from a server that returned. That is now done ahead only while under 60% of the machine is busy. Otherwise pages are prepared as the heap comes near them.
A sweep rests after each 1,000 streams, and visits each once, where it did twice. Neither was timed by itself.

## Why there is still no book

A ledger without pointers was to make a collection ten times shorter, so that the floor could go. **On real machines the ledger has about a quarter of the live objects.**
Repair's claims have as many, and the carriers' bindings a sixth. So the best book would shorten a collection by a quarter. The floor stays, and the target of 3 GiB is missed: 2.2 GB were alive in an overload.

For processor time, these are the shares of seven servers' profiles under the whole fleet, at 0d4cc111. They used 3.6 cores each.

| Entering | Storing, securing | Naming, checking | Checkpoints | Reading, TLS | Votes, echoes, signing | Lists | The store | All else |
|---|---|---|---|---|---|---|---|---|
| 15% | 12% | 14% | 7% | 7% | 11% | 9% | 10% | 15% |

The cheapest safe book that we found stores and signs without a visit to the stream, which catches up with its ballots when it is next locked. By the lines of memory that it spares, at 25 ns for
an object and 6 for each line, it would save 3 to 4%. It would add a second way to decide a ballot, and a race with each cut, stop and repair. We did not build it.

**Processor time still counts.** The linger follows the weakest server's processors, so by arithmetic each 1% of its time is 3 to 6 ms of the fleet's p99.

## A share costs what it did

These are three alternating runs of 8 s on a quiet machine, with the command below but for the usual 40,000 hosts and 40 relays. The newer commit also has the store's larger segments.

| | 77f17a22 | 1200aeff |
|---|---|---|
| µs a share | 7.84, 8.20, 7.78 | 8.63, 7.50, 7.98 |
| p99, ms | 73, 74, 72 | 73, 72, 74 |
| Memory, GiB | 12.6 to 13.1 | 17.5, with the store's further logs |

## Twice the fleet still misses

The target is a p99 of 100 ms to a receipt on eight cores, at 834,000 shares a second. That takes 6.4 to 8.4 cores, so it goes by the machine's speed. These are all our runs, in alternating pairs.

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -silent 3 -linger 64ms -tick 6ms -ahead 3s -peers-beat 10ms -own-cores 16-31 -cores 0-7 -hosts 80000 -relays 80 -for 7s

| | Before: µs a share, p50, p99 in ms | After |
|---|---|---|
| A quicker machine, 5 s, waves alone | 8.4, 73, 289 | 7.7, 55, 78 |
| A slower one, with all changes and the store's larger segments | 10.1, 2,139, 3,627 | 10.1, 1,369, 2,836 |
| | 9.2, 678, 1,975 | 8.8, 120, 2,226 |
| | 8.9, and over 2 s at worst | 7.9, 71, 3,270 |

In the last two, the new server stopped reading for 3 s from its ninth second on, when it had logged about 5 GB. We suspected the first rewriting of five logs. [It was the disk,](two-writes.md) whose synced writes then take 50 to 100 ms.

## What failed, and our wrong guesses

- **A hint at a stream's newest ballot,** to fetch it before the next offer is compared with it: 1,390, 1,263 and 1,333 ns for entering 1.6 s behind, and 1,344, 1,260 and 1,415 with it.
- **Fetching three lines of a ballot for its receipt, and not seven:** 309, 267 and 272 ns, then 311, 265 and 262.
- **Fetching a parcel's bindings in one burst** stays, since it is less code. Against the hashing in the same profiles, naming took 1.15 to 1.21 before and 1.09 and 1.15 after, which is near the noise.
- **Reading on while the votes' sync is slow.** A server stops reading once 16,384 votes wait for the disk, which a sync of 30 ms brings about. We raised that fourfold, so that its link would not stand idle.
  `TestCarriersWaitWhileVotesAreNotSynced` holds the bound, and we had no figure to set against it. So it stays.
- **We took the rig's garbage for the fleet's.** The rig has no lists, no questions and no replay.
