# Rewriting and merging at the fleet's rate

**Part.** Keeping.

**Subject.** Why logs are large and are rewritten from memory, and how a merge is paced.

**Status.** Stands.

## The problem

The fleet brings a server 420,000 shares a second, or 282 MB of log. No run had lasted until the first merge, which then came after about a minute.
We suspected that rewriting stalls the log's syncs. It does not. But a merge copied more slowly than segments came, so fresh segments would have piled up for as long as the load lasted.

Each stored byte is written 3.2 times: 1.2 in the log, once in a fresh segment, and once by the merge. It was also read 2.2 times.
Our disk writes 1.3 GB/s and reads 2.1, so the steady fleet took about 83% of it. In a doubling the log and its rewriting alone would take 90%.

## What we changed

| Change | What it gains by itself |
|---|---|
| A busy store copies each commit into the memory that the rewriter would have read the log into. | 282 MB/s of reads, or 13% of that disk (arithmetic). It costs a copy, and memory for a third log. |
| A segment's next chunk is filled while the disk takes the last. | Not timed alone. The wait was about a third of a rewrite. |
| A merge rests only while it is 1.5 times as fast as segments come. It used to rest as long as it had worked. | Not timed alone. |
| Runs are joined as they are encoded, with no fingerprint computed. | Joining was 23% of a merge's profile. Both sides of the next table have this change. |
| Logs have 512 MiB where there is 16 GiB of memory. | Each stream costs about 11 µs in each log, for its index, its row and its holdings. That was half of the store's time, and is halved (from a profile). A start after a kill has twice as much to scan. |

`BenchmarkSustained` has the fleet's rate, with a quarter of its streams in logs of 64 MiB. So a merge is due every 15.5 s. These are three alternating runs of 42 s on a quiet machine, for the first three changes together.

| | 0e007c3d | With d6b70b98 |
|---|---|---|
| The first merge takes, s | 26, 16, 20 | 11, 11, 11 |
| A commit's p99 beside rewriting, ms | 5.3, 4.7, 3.4 | 4.4, 3.9, 4.0 |
| The same beside a merge | 5.3, 4.1, 3.4 | 3.4, 5.0, 3.6 |
| The worst commit after the first second | 12, 8, 6 | 7, **33**, 8 |
| Processor time for a share, with the benchmark's own, µs | 4.1, 3.2, 3.5 | 3.5, 4.0, 3.6 |

So the processor time did not fall, although the later runs merged more in it. On a disk that others were filling too, commits had a p99 of 38 ms and no merge ended.

The first version took any spare memory for the copy. After a quiet time most of its pages were fresh, and in a virtual machine each of those costs the commit 10 µs. Now it takes only memory that a full log has been in.

## Large logs made a start slow

In a run on real machines, a killed server with about 800 MB of logs took 31 s to start. Two others took 2 and 6 s. We have no profile of it, and its machine was losing much of its time to other tenants.
But a start read each log whole into fresh memory, and wrote the last one again through the page cache, which is fresh memory too.

Now a log that is all whole commits goes through a buffer of 4 MiB, and is copied past the cache as it is scanned. Anything irregular falls back on the old way.
`BenchmarkStartAfterAKill` then takes 3.2 processor seconds for 900 MiB, on a crowded machine. It was 4.3 with three look-ups for each record. Most of the rest is cache misses in the index.

The rewriter's first reads into fresh memory took 0.3 cores in the first ten seconds of the fleet's load. At 6bc176d9, a server with 32,768 streams touched that memory while it was quiet, and kept it.
We took that out again. It helps only at a load's first seconds, costs 1 GiB for ever, and added to the memory that ten servers on one machine ran out of.

## Not done

- **Keeping the rows of fresh segments out of Pebble.** They live for a minute, and cost about 0.2 µs a share even with large logs. A start would have to get them from somewhere else.
- **Merging straight onto a data disk.** It would save the data folder a write and a read of every byte.
- **Using the logs' indexes again.** Readers keep slices of them without a lock, so that needs counted references.
