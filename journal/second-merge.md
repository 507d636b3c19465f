# The second merge, and the size of the catalogue

**Part.** Keeping.

**Subject.** Large segments, and the catalogue's size.

**Status.** Partly replaced by [two-writes.md](two-writes.md).

## The problem

At full load a log of 256 MiB fills in about a second, so a fresh segment has a few kilobytes of an average host. An earlier
estimate put the catalogue of such segments at 90 billion rows, and quiet hosts at 2-45 MB/s.

## What we do

A large server now does this [only as its segments move](two-writes.md).

64 neighbouring segments become one of up to 16 GiB. On a quiet server, where that is still small, 64 of those are merged once more.
No segment covers more than a day, so that expiry can free it. Each byte is copied a fixed number of times, however old the store is.

A row of the catalogue is (stream, chapter of 256 epochs, segment). We first thought of keying rows by their last epoch. But repair puts old
epochs into new segments, and then a search cannot know where to stop. With chapters it is one seek. A row also says which epochs it has
and bounds their numbers and times, so finding an hour reads the indexes at its two edges only.

`BenchmarkMerge` is a sixteenth of one merge: 2,500 streams in 64 logs of 16 MiB, so each stream has as much in a segment as at full size.
One run, on a machine at a load of 100; cold reads, one at a time:

| | 64 fresh segments | merged |
|---|---|---|
| reading a quiet host | 5.2 MB/s | 120 MB/s |
| reading the busiest hosts | 368 MB/s | 507 MB/s |
| bytes for a byte of share data | 1.125 | 1.092 |

The merge ran at 200 MB/s, or 365 MB a CPU-second. A row took 32 B in Pebble, and indexes were 0.30% of the segment.

## At full size (extrapolated from those figures)

| one server, 1.17 PB, 40,000 hosts | without the merge | with it |
|---|---|---|
| segments | 4.4 million | 68,000 |
| rows | 170 billion | 2.7 billion |
| catalogue, at 32 B a row | 5.6 TB | 87 GB |
| reads for one host's 90 days | 4.4 million of 7 kB, and as many of indexes | 68,000 of 430 kB, and as many of indexes |
| reads for one hour of it | 2,000 and 2,000 | 32 and 32 |

The 32 B were measured where all rows name one segment, whose id compresses well; among many segments it may be up to 8 B more.
At 120 MB/s one reader takes four minutes for a host's 29 GB, so the one-minute target needs four or more reading at once.

Finding a window still passes over all of the host's rows, 68,000 of them at that size: it is cheap, but it does grow with the days kept.
A third level (64 segments of 16 GiB) would cut rows and reads 64 times, for a fourth write of every byte. The disks are the scarcer thing, so we left it.
We did not try other fan-ins.
