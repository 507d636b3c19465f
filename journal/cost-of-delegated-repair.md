# What delegated repair costs the taker and its peers

**Part.** Keeping.

**Subject.** Where the processor time of a refill goes, and why repaired shares still pass through the log.

**Status.** Stands.

## The problem

[Delegated repair](delegated-repair.md) cost the taker 2.4 to 3.0 µs an entry, and we wanted 1.7. A stall of ten minutes needs four million entries a second, also on a disk whose syncs take 30 ms.

## Our guess was wrong

We expected the log to be the cost, and meant to write segments directly. `BenchmarkRefill` in `test/taker` refills one real process from nine others, with a sample of the fleet's hosts and ten minutes of each.
Its profile of 73d2b7d9 has these parts, for 11.3 million entries at 5.3 a batch.

| The taker | µs an entry |
|---|---|
| Hashing shares, paths and headers | 0.34 |
| The first touch of its heap, which a running server has behind it | 0.29 |
| Asking and receiving | 0.28 |
| The ledger, the commit and the log's index | 0.21 |
| The collector and the scheduler | 0.20 |
| Rewriting the log | 0.14 |
| Checkpoints | 0.13 |

Much of the earlier figure was a start, spread over too few entries. The benchmark therefore also reports the **steady** part, from a third of the entries to nine tenths.

Direct segments could save about 0.3 µs. But a segment needs a log number between those of the live logs, and the ledger could no longer queue an answer behind a repaired record (R8). We kept the log, and took most of that gain inside it.

## What we changed

| Change | What it gains by itself |
|---|---|
| A read of headers cuts the front off a run. It used to parse, hash and encode it. | 0.28 µs at the peers, by the profile |
| Makers and those who give sums use their memory again. | Their garbage falls from 2,100 bytes an entry to about 450. |
| A checkpoint that the taker holds is neither sent nor checked. The taker uses its own copy, since the hash leaves out signatures that a maker could spoil. | 2 KB and about 300 µs for each hole. A fleet's holes are hardly larger. |
| One peer may cause twice as much work. | That bound held a refill to 2.3 million entries a second. With four times the bound, and no live writes, one run reached 4.0. |
| A run of repaired shares is one frame of the log, and one entry of its index. | A fifth fewer bytes in the log, and an estimated 0.15 µs |
| Repair adds to every commit what a disk writes in the time of a sync: 4 to 32 MiB. It had 8 MiB of every other commit. | With the row above, the last line of the next table |

These are three alternating runs with 500 hosts and 14.3 million entries, and one host writing. All ten servers share 32 cores, of which other tenants took up to an eighth. The peers' files are in memory, and the taker's on a disk.
The later commit also paces repair by the link, and so writes each TLS record by itself.

| | 73d2b7d9 | cfd92c1b |
|---|---|---|
| The taker, steady, µs an entry | 1.20, 1.31, 1.61 | 0.91, 1.17, 1.17 |
| The same with its start | 1.78, 2.37, 2.45 | 1.64, 2.04, 1.90 |
| All nine peers, steady | 3.8, 4.5, 5.2 | 3.8, 4.4, 4.2 |
| Million entries a second, steady | 2.9, 3.3, 2.4 | 2.7, 2.0, 3.1 |
| With syncs of 30 ms: the taker, steady | 1.25, 1.96, 1.46 | 1.62, 1.91, 1.47 |
| The same with its start | 2.2, 4.6, 2.5 | 3.0, 3.9, 4.9 |
| Million entries a second, steady | 1.0, 0.9, 1.0 | 3.3, 2.8, 4.5 |

So the taker was within 1.7 µs in five runs of six once it was under way, and slow syncs no longer hold it back. **Four million entries a second were reached in only one run of six.** Large commits take more fresh memory, which makes the start dearer.
With slow syncs the taker is the lab's program, which does not tune its heap.

## What bounds the rate

We ran 700 hosts and 20.2 million entries at 91a04acf, on a machine that other tenants left alone, and looked at the goroutines midway. Hundreds of the taker's waited for its pacer, and the peers were nearly idle.
So neither the peers nor the room in a commit is the bound, and more of both gained nothing. The pacer steps back whenever a live write has waited 25 ms, which takes only two commits beside the rewriter.

| Steady, three alternating runs | As it is | With 11 MiB of each commit at least, and twice the peers' bound |
|---|---|---|
| Million entries a second | 2.3, 2.4, 1.8 | 2.1, 1.7, 2.1 |
| The same with syncs of 30 ms | 3.2, 2.6, 2.4 | 3.3, 2.2, 4.4 |
| The taker, µs an entry | 1.26, 1.32, 1.32 | 1.42, 1.22, 1.26 |
| The same with syncs of 30 ms | 1.48, 1.63, 1.60 | 1.43, 1.56, 1.59 |
| The taker with its start, and quick syncs | 1.48, 1.56, 1.52 | 1.64, 1.48, 1.53 |
| All nine peers | 4.6, 4.9, 5.4 | 4.9, 4.7, 4.7 |

Smaller commits, of 2.3 MiB at least, gained nothing either. In that trial other tenants took 2 to 9 cores, and everything was worse. At 633c504d the rate was 1.6 to 1.8 million a second, at 1.5 to 1.7 µs.
With slow syncs it was 1.0 to 2.2 million, at **1.8 to 5.1 µs**, and 2.7 million without live writes. One of its three runs ran out of time.

## What is left

- A maker hashes all ten shares to get one path, which is about 0.8 µs an entry. Only stored paths would spare it that, and those cost 0.7 bytes for each byte.
- The four sums take 0.6 µs. A digest of the encoded headers would need a third of the hashing, but is a new message.
- The benchmark's peers have each epoch in one segment. In a fleet the last minute lies in thirty, and each of the eight readers of a piece pays for that.
- On a crowded machine the peers wait for the link's grants, since late pings look like a queue.
