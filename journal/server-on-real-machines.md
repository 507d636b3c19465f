# A server on real machines: memory, cores and collections

**Part.** Saving.

**Subject.** What profiles and traces of the whole fleet showed of one server, and what tuning could take away.

**Status.** Stands.

## The problem

With 40,000 hosts the p99 was [1,671 ms](real-machines-with-agreement.md), and 2,507 in the next run. Servers used 3.2 cores in the first seconds and 4.5 later, and some left 30 MB unread beside idle cores.
The rig for one server had shown none of that. All figures below are of single runs on virtual machines of eight cores and 32 GB, unless they name the rig. Other tenants took up to four cores of some machines, and never the same ones twice.
So a run's p99 says little about a change, and we went by the parts of profiles.

## The serial stage

These are milliseconds in one second of a trace, on two servers that were behind.

| Goroutine | Running | Runnable | Waiting for a lock |
|---|---|---|---|
| Counting the peers' frames | 437, 319 | 218, 370 | 340, 305 |
| Syncing and echoing votes | 358, 358 | 78, 239 | 390, 375 |
| Saying what is stored | 133, 125 | 211, 248 | 611, 557 |
| Committing | 81, 76 | 298, 496 | 58, 88 |
| Forty relays' connections together | 1,817, 1,900 | 13,835, 20,362 | 2,582, 1,772 |

The first three share the count's lock, which was hardly ever free. For much of the time it had been handed to a goroutine that waited for a core behind forty connections. *Wrong guess:* the committer is no limit.

**Relays' frames are now taken on half of the cores** (06337bd3). These are three pairs in the rig on a quiet machine, in their order. The first pair waited for the machine's host.

| p99 in ms | Before | After |
|---|---|---|
| 248,000 shares a second, eight threads on four cores, a stall of 500 ms | 6,005, 1,781, 1,062 | 1,736, 587, 1,245 |
| 417,000 on eight cores, three peers silent | 6,375, 303, 192 | 996, 154, 189 |

Five of six pairs are better, but the ranges overlap, so this shows no more than that it does no harm there.

**Loading the count's memory ahead** (45646a80) gained nothing in `BenchmarkCount` on a busy machine: 450, 530 and 686 ns a batch before, and 492, 608 and 671 after. On seven servers of the fleet the count took 0.37 to 0.45 of a core before, and 0.35 to 0.45 after, with medians of 0.43 and 0.37. Five of those also had fewer threads, so the gain is not proven.

## What took the other core

| Cause | Seen as | Change |
|---|---|---|
| While the runtime gave pages back, each look found the heap smaller, and prepared all 9 GB again. | 0.72 to 0.79 of a core on three healthy servers of four | Those passes may take a hundredth of the time (de27eb84). It then took under 0.01. |
| Only a quarter of the machine was prepared, which is 1.4 GB less than the floor. | The first backlog came in the seconds in which the process grew by 0.3 GB each. | Three eighths are, in the same commit. The size then stayed at 12.9 GB. |
| The first logs were read back into fresh pages. That took so long that the next ones found no memory free. | Up to half a core, for the first 20 s | That memory is touched once the heap has a floor (caf32a79). Rewriting then took 0.11 to 0.17 of a core in those seconds, and not 0.11 to 0.47. |
| Merges, and the reading of epochs with many holes, went on during a backlog. | 0.2 to 0.3 of a core, and 0.4 | They wait (a3a9f8be). A merge may fall 4 GiB behind, so this saves nothing in a lasting overload. It was not timed by itself. |

## Fewer threads

One run had servers of each kind, by `GOMAXPROCS`. The tunnel took 1.5 cores of each machine.

| Cores for Go | µs a share, first 20 s | Marking in one collection, ms of processor time | Commits in that second, of 200 |
|---|---|---|---|
| 8 | 15.7, 15.9, 15.9, 16.4 | 1,366 to 1,942 | 51 to 90 |
| 6 | 13.3, 13.3, 13.8 | 796, 933 | 91 to 155 |
| 5 | 14.2, 14.2 | 973 | 57, 61 |

The machines differ, and we did not swap the settings. A server now leaves a quarter of its cores while others use over an eighth. A fixed six would have cost the rig its 417,000 shares a second, which need nearly that many.

## Collections

A collection took 0.6 to 1 s, and halved what the server stored. All ten did it at once, so the p99 of those seconds was 900 to 1,900 ms with no server out. With 16,000 hosts they made two of the three spikes that kept that fleet from 250 ms.

The garbage is 285 MB a second. Ballots are 24% of it, copies of a stream's holdings 10%, and nothing else is over 4%. Marking is nearly all waiting for the runtime's own tables.

| Option | |
|---|---|
| Make less garbage | Not built. The easy parts are a sixth, and one collection a minute needs under half. |
| Collect while idle, and not twice in a term (8af591a3) | Chosen. The load had met the garbage of the fleet's start, and so a collection after nine seconds. |
| A floor of 640 KiB for each host, and not 256 | Chosen. Garbage goes by the batch, and 16,000 hosts send 150,000 a second where 40,000 send 240,000. It costs such a server 6 GB more. |
| **Collect in turns while seven peers keep up, and as late as can be once they do not** (54bec9ca) | Chosen. The quorum hides one server, and an outage finds two thirds of the room free if that lasts for 45 s. |

Turns have a price. There are up to four times as many collections. And three liars that echo and store promptly, but give relays nothing, make the other seven collect one after another while each is needed. That costs time only.

## The run after those changes, at da699349

| Hosts | p99 of a second before the faults, ms | With three out | After their return | p99 in all |
|---|---|---|---|---|
| 24,000 | 222 to 247 | 228 to 249 | 224 to 487 | 309 |
| 40,000 | | | | 1,442 |

No collection showed in the smaller run any more. That fleet had [1,540 ms](real-machines-with-agreement.md) on other machines, and many commits earlier.

In the first second of the return, open votes went from 3,000 to 19,000 on all seven before any had read its disk. We infer that lists did that: three were made at once and unpaced, on a server that now has six threads.
They now take turns on one core of eight. We have no trace of that second.
The next run, at 0cc916ab, got processors that were a third slower, and so could not judge that: 258 ms before the faults, 1,982 with three out, and 406 after the return.

## What is left

- **A server that loses three cores to other tenants cannot carry the fleet.** It has about three left, and needs 3.2. With three others out, every save waits for it.
- The profile of a healthy server is flat. In cores: hashing 0.6, counting and echoing 0.5, the ledger 0.55, reading 0.45, checkpoints 0.25, the store 0.5 and lists 0.15.
- After three servers had returned, commits of healthy ones took 45 to 150 ms for some seconds, while no merge ran. We suspect the reads for repair.
