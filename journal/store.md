# The store: a log, rewritten into host-major segments

**Part.** Keeping.

**Subject.** A log, rewritten into host-major segments.

**Status.** Stands.

Figures are from `BenchmarkLoad` in `internal/store` unless it says otherwise: 40,000 streams with Zipf rates (0.7), shares
of 128 B to 4.6 kB, 240,000 records/s (240 MB/s of log), every fsync real. "Quiet" is a 32-core machine that ran nothing else.

## The problem

A server must commit about 250,000 small records a second, in order of arrival, within a few milliseconds, and later read
one host's in long runs. Earlier measurements, made before this code, at 190 MB/s and one run each:

| | CPU a record | commit p99 | written |
|---|---|---|---|
| log and segments, O_DIRECT | 4.4 µs | 12 ms | 2.0x |
| the same, buffered | | 462-1,289 ms | |
| Pebble, a key bucket for each memtable | 18 µs | 31 ms | 2.0x |
| Pebble, one bucket | too slow | | 6.8x |

So we built the first, and keep Pebble for the catalogue. [write-once.md](write-once.md) tests the second write.

## Choices made without a contest

- **Names instead of a manifest.** A manifest would be rewritten every second and would be one more file whose loss loses
  everything. A name gives a range of log numbers, so replaced files and deleted ones both show in a listing.
- **The catalogue is only a cache**, with no log of its own. It never calls fsync on our path, and any doubt about it has one cure.
- **Readers pin nothing.** A reader fetches whole epochs, and looks again if a file was replaced under it. With reference
  counts, a reader that takes a byte a second could have kept 16 GiB from being freed.
- **Frames start with a random id.** After damage we search for the next frame, and share data is chosen by hosts.
- **No preallocation**, since it counts against stored bytes and blurs where a log ends. We did not measure what it would gain.

## What went wrong

*Pacing by sleeping.* Rewriting rested after each 512 KiB for as long as the I/O had taken. In its first run (busy machine,
202 MB/s for 12 s) it was 1,342 MB behind. We suspected the timer, since a rest of 300 µs lasts a millisecond, and now save short
rests up. On the quiet machine it was then 372-650 MB behind after 15 s at 240 MB/s; up to 268 MB of that is the open log.

*We budgeted 1 µs a record for Append.* On real machines it was 63% of a core at 250,000 records/s, and three quarters
of that was the index in memory: five dependent cache misses a record, 1.9 µs. Rewriting was one goroutine at about 190 MB/s,
much of it spent on the first touch of each record. Three changes followed. A commit is indexed after Append returns, and
readers first catch the index up. Short loops load what 64 records will need, so the misses overlap. And rewriting takes two
logs at once, in huge pages outside the collector's heap. Later the server also began to pass a hint, so that no name is hashed.
Before (c4dcca6) and after (31cc47d), alternately on the quiet machine for 16 s; lowest / median / highest of three:

| | before | after |
|---|---|---|
| commit p50, ms | 1.8 / 2.0 / 2.0 | 1.0 / 1.0 / 1.1 |
| commit p99, ms | 12.7 / 12.8 / 13.4 | 4.3 / 5.1 / 5.3 |
| longest wait of a record, ms | 53 / 76 / 78 | 45 / 59 / 108 |
| CPU a record, with rewriting and the load generator, µs | 6.0 / 6.4 / 6.4 | 4.9 / 5.6 / 5.9 |
| logs not yet rewritten at the end, MB | 600 / 604 / 607 | 341 / 351 / 618 |
| peak memory, MiB | 976 / 987 / 1,010 | 558 / 602 / 617 |

So the wait moved off the commit, but the work hardly shrank, and is well over the 2 µs that we budgeted for Append and rewriting
together. Six more runs of the code before, made by mistake, had a p99 of 13 to 19 ms: that is how much this figure varies between sittings.

*Starved merges.* At first a merge ran only while at most one log waited. At full load rewriting gives way
to commits until two or three do, so merging, and the purge that frees a full disk, might never have run. Found by reading the
backlog figures above. Merging now waits only beyond 1 GiB, and the purge never does.

## Starting

One run each, on a machine at a load of 100 (`BenchmarkStartBehind`, `BenchmarkStartOld`), with names and indexes in the page cache:

| | start | heap |
|---|---|---|
| the largest backlog, 4 GiB, with no index for the last two logs | 2.5 s | 590 MB |
| 68,000 segments (1.17 PB; their files empty, since a start reads none) and 40,000 streams | 0.56 s | 29 MB |

After a start the server asks for each stream's last epoch. For 40,000 streams in 15 fresh segments that took 2.4-3.1 s of one core
(quiet). It grows with the segments that an epoch lies in, so up to four times that at full load. Putting small indexes into the
catalogue's rows would save it, but would about triple what the catalogue writes; we did not build that.

## Known limits

- Making a lost catalogue again reads every index, and the server waits for it: hours at a petabyte (3.5 TB of indexes, extrapolated).
- Rows of a segment that was replaced just before a crash stay in the catalogue. They only take room.
- Log, rewrite and merge write each byte three times. The benchmark is too short to include the merge, so it shows that
  rewriting keeps up, not that all three do.

## Does rewriting stall a server at the peak?

We suspected rewriting, the reading back of each log, and the buffers that a group drops. Before changing any, we measured the most that all three could gain: a server that never rewrites and keeps all buffers, against the usual one at 5f75972b.
`BenchmarkFleet` ran with `-hosts 24000 -times 2 -silent 3 -for 10s`, which is 252,000 shares a second, on eight cores of a quiet machine, with the store in memory. The runs alternated.

| | p99 to a receipt, ms | µs a share |
|---|---|---|
| As it is | 236, 63, 75 | 24.0, 19.8, 20.5 |
| No rewriting, and all buffers kept | 110, 62, 78 | 19.5, 17.0, 19.3 |

The medians of the p99 are the same, and stalls remain without the store's work. The worst run did have it, so three runs do not rule out a rarer stall. We changed nothing. A real disk, and the whole fleet's doubling, were not measured.
