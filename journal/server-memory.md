# A server's memory

**Part.** Keeping.

**Subject.** Why the heap's floor and the timed collections went and came back, and what bounds the store's indexes.

**Status.** Stands.

## The problem, and how we knew

Under the fleet a server took 13 GiB, and the target is 3. Ten of those were [a floor](server-on-real-machines.md) that hid 285 MB of garbage a second.
On real machines, touching the floor took a whole core for 30 s after each start, which a returning server paid while it caught up.

## What is alive, and what made garbage

This is one heap profile of `BenchmarkFleet`, once ballots were used again.

| | Alive, MB | Objects | Garbage, MB a second |
|---|---|---|---|
| Pages of fingerprints | 360 | 490,000 | |
| The rest of the ledger, with a checkpoint for each stream | 230 | 400,000 | 5 |
| The count and the carriers' slots | 95 | 150,000 | 9 |
| The indexes of two logs | 77 | 12,000 | 13 |
| Entries on their way to the index | 53 | | 1 |
| Holdings | 16 | 130,000 | 6 |
| The catalogue, after 24 s. Its packs grow to 170 MB, and its cache to 128. | 45 | | 3 |
| Questions about what is held, and new checkpoints | | | 11 |

Beside the heap, two logs take 1,152 MiB.

## What we changed

| Change | What it gains by itself |
|---|---|
| No floor, and no timed collections: 346 lines with their tests | 13.1 GiB became 2.8 to 3.3 in runs of up to 24 s, with the heap allowed to double. The packs and the cache fill later, and we made no longer run. |
| Memory for two logs is kept ready, and for a third only once rewriting has fallen behind | 576 MiB. A server that does fall behind touches those pages then. |
| A log's index takes the memory of an earlier one. | 11 MB of garbage a second |
| Ordinary holdings are one object, and not three. An entry has no pointer once its stream has a number. | 80,000 objects to mark, and up to 500,000 pointers. Not timed. |
| A merge reads each index and each cluster into the memory of the one before. | About 8 MB a second while it runs (arithmetic) |

The first two rows were taken back, for the reason below. They are [a patch](no-heap-floor.patch).

## What deleting the floor costs

**Collections now happen under load, and they show.** Marking goes by the objects, at up to 500 ns each in a virtual machine. These are runs on a quiet machine, with the heap allowed to double.

| p99 to a receipt, ms | With the floor | Without |
|---|---|---|
| Eight cores | about 65, in other runs | 77 |
| Four cores | 66 to 68 | 143 to 157 |

A collection then came every four seconds, and took 0.17 processor seconds. A trace showed no long pause. The collector takes every idle thread,
and the kernel then shares the cores between those and the threads that saves wait for, for 10 ms at a time.

We let the heap triple, as a server without a floor always has. That halves the number of collections, but does not shorten them. With less garbage in the ledger too, one run of 14 s on eight cores then took 3,138 MiB, with a p99 of 60 ms.
Seven servers that each collect for 0.3 s in every 30 still have one of them at it for 7% of the time, so the fleet's p99 has a collection in it.

*Wrong guess:* that this was small enough. **The whole fleet then ran without the floor, at 06798731.** Each server collected every 8 to 15 s, for 250 to 790 ms,
and each collection left a queue of 130 to 270 ms in front of it, also with a quiet disk and nothing stolen. With three out, one of the seven was collecting for a quarter of the time.
With the floor, at 4f6e699f, a server had collected at most once while three were out, and its queue was 45 to 75 ms. The two runs had different machines, and the later ones were slower.
The p99 is the main number, so the floor and the turns are back, and the target of 3 GiB is missed. They can go once a collection takes a tenth as long.
[A ledger without pointers would not bring that about.](waves.md#why-there-is-still-no-book)

| Option | |
|---|---|
| **Keep the floor** | The best p99 on four cores, for 10 GiB, and a slow return. |
| Delete it before the ledger's garbage had gone | A p99 of 368 ms on eight busy cores. We waited. |
| Fewer threads during a collection | Not built. It would be a timed collection again. |
| A ledger without pointers | The prototype collected in 46 ms. That is the way on. |

## The bound on indexes

A stolen host can leave a hole after each of its smallest batches. Each is then a piece of its own, which takes more memory than its frame takes of the log.
The backlog of logs may be half of the memory limit, and twice that at worst. In a test, a backlog of 64 MiB had 61 MiB of indexes.

A log now counts for at least eight times the memory of its index, both in the backlog and towards its own end. So the indexes stay within a sixteenth of the limit, or an eighth at worst,
and the budget holds a thief back as it does for a disk that falls behind. The fleet's indexes are a sixteenth of its logs, so nothing changes for it.
A server that has missed every other batch ends its logs several times sooner.

**Socket buffers are still not bounded.** We weighed two ways, and built neither:

- A fixed size for each host's socket is bounded by construction. But the kernel then stops tuning it, and allows at most about 200 kB in flight by default, which is 7 MB a second between two sites.
- Measuring the sockets, and hanging up on the fullest, also hits honest hosts. A server paces their backfill by not reading it, so theirs are full after every outage.
