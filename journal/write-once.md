# Writing twice, against a layout that writes once

**Part.** Keeping.

**Subject.** Writing twice against writing once.

**Status.** Partly replaced by [two-writes.md](two-writes.md).

## The problem

Every record goes into the log and again into a segment. Our 8-core machines write about 226 MB/s, which is one server's full
load written once. So the second write may be what limits the fleet.

## What we built

A commit has to be one write, so data that is written once stays in order of arrival. The layout that writes once (218476c,
removed in f7faa26) keeps each log for good, with an index beside it. We gave it its best case: it keeps those indexes in memory,
which no real server could do for 90 days. Giving each host its own place on the disk instead would make a commit hundreds of writes; we did not build that.

`BenchmarkLoad -rate 240000 -for 15s`, with 40,000 streams of Zipf rates and uneven sizes, alternately on a quiet 32-core machine.
Lowest / median / highest of three. Reads are of whole streams, one at a time, from a cold cache.

| | once | twice |
|---|---|---|
| bytes written for a byte of share data | 1.36 | 2.58 |
| commit p50, ms | 1.5 / 1.5 / 1.9 | 1.5 / 1.7 / 1.7 |
| commit p99, ms | 4.8 / 7.1 / 8.4 | 7.4 / 8.9 / 9.9 |
| CPU a record, with the load generator, µs | 3.3 / 3.7 / 4.1 | 5.3 / 5.7 / 6.1 |
| bytes kept for a byte of share data | 1.36 | 1.23 |
| reading a quiet host, MB/s | 4.6 / 4.9 / 5.8 | 14.4 / 14.5 / 14.9 |
| reading the busiest hosts, MB/s | 29 / 39 / 41 | 1,278 / 1,870 / 1,885 |
| start, ms | 838 / 854 / 945 | 64 / 77 / 85 |

The benchmark's own figure for bytes kept counted segments only; for "once" it is what was written, since nothing is removed.

## Why twice

Writing once wins what we feared it would: half the writes, a third less CPU, and 2 ms at the 99th percentile, out of 250.
It loses the second job. An average host's 90 days are about 29 GB on each server. At 5 MB/s, a read for every batch,
that is over an hour and a half with one reader, against a target of ten minutes; merged segments gave a quiet host 120 MB/s
([second-merge.md](second-merge.md)). Its index has an entry for every batch, about 10¹² of them. It keeps 11% more, for good, since a log
record has its whole header. And one held host would keep every log alive, or force the rewrite after all.

The first rewrite alone makes a quiet host only three times faster, since it has few records in each fresh segment. It is the merge that pays.

The cost stays real. A server needs a disk that writes about three times its load.
