# What a share costs the store

**Part.** Keeping.

**Subject.** Fewer copies, a catalogue without a key for each fresh row, a quicker checksum, and whether merging keeps up.

**Status.** Stands.

## The problem, and how we knew

A share cost a server about 10 µs, where the target is 5.5. Profiles gave the store 2.5 to 3 of those, and we wanted about 1.
No profile had lasted until the first merge, or until the catalogue had as many rows as it keeps under the fleet. That takes two minutes.

## The roofline

A share is 695 bytes in a log and 560 in a segment. This is arithmetic, for a core that copies 10 GB a second from or to memory that is not in its cache.

| | ns a share |
|---|---|
| Encoding it, with its checksum, and gathering it into the log's memory | 160 |
| Indexing it: ten lines of the cache, fetched together | 70 |
| Rewriting: a scattered read, two checksums and a write | 170 |
| Merging: the same, read in order | 150 |
| Three direct writes and a read, at the 0.2 s a GB that [real machines](real-machines-with-agreement.md) gave | 470 |
| An index, a row and new holdings for each stream in each log, at 2 µs for 19 shares | 100 |
| **Together** | **1,120** |

So 1 µs is the roofline of this layout, and not a target with room to spare. To go far below it, a byte would have to be [written less often](write-once.md).

## What we changed

| Change | What it gains by itself |
|---|---|
| **The rows of a fresh segment are one value,** which is searched in memory. Each used to be a key that was written, compacted several times, and deleted within two minutes. | 400 ns a share became 103. |
| The account is saved in the order of its streams. Flushed tables are not compressed, and are compacted after six flushes, not two. | 103 became 58. |
| The account is saved once after a merge. Each removed segment used to save it again. | Not timed. It is up to 36 saves of 40,000 keys in a minute, beside the usual six. |
| A group notes where its frames are, and a commit gathers them straight into the log's memory. | Two copies of four. Not timed alone. |
| A log's index is an array by the stream's number, with its parts in slabs. | Not timed alone. Indexing takes 185 ns in the server's profile. |
| The rewriter fetches each frame six frames ahead, across streams. | 321 ns for the rewriting of a share, against 719 with no fetching. The old code fetched a run at a time, and was not timed so. |
| CRC-32C by carry-less multiplication, in 65 lines of assembly | 24 ns for 61, five times for each share. In whole runs, 0.0 to 0.3 µs: see below. |
| Large logs are rewritten in calls of 2 MiB, and read in calls of 1 MiB. A sweep made three reads for each megabyte. | Not timed alone. A commit's p99 rose by about 1.4 ms with all changes, probably from this. |
| A log is rewritten as soon as it ends, even while the one before is still being listed and removed. | At twice the fleet's rate, over 1 GiB of logs waited in 10, 11 and 10 of 12 seconds before, and in 1, 5 and 6 after. A commit's p99 was 7 to 18 ms in both. |

The first two rows are from a model of the catalogue alone, on a busy machine: 144 segments of 40,000 rows, of which 36 are merged whenever there are 60, and a save for every five.
A look-up of one stream took 53 µs before, and takes 51. With a plain binary search of each pack it took 127, so a search begins where the last one ended.
The packs take about 2 MB each, and up to 170 MB under the fleet.

### All together

These are three alternating runs on a quiet machine of 32 AMD EPYC cores. The figure is all of the process's time but the making of records, so it includes the scheduler, the collector and the heap's growth.

    go test ./internal/server/store -run none -bench Sustained -benchtime 1x -one-in 1 -fan-in 4 -for 20s

| | 1f09d36f | Now | Now, with the library's checksum |
|---|---|---|---|
| ns a share | 2,712, 2,361, 2,165 | **1,837, 2,019, 2,019** | 2,045, 2,017, 1,880 |
| The part of the bytes that was also merged by then | 0.31 to 0.34 | 0.70 | 0.70 |
| A commit's p99 beside rewriting, ms | 4.9, 3.8, 3.3 | 5.2, 5.2, 5.0 | 5.2, 5.3, 4.9 |
| The same beside a merge | 3.8, 4.0, 3.0 | 4.2, 5.3, 4.9 | 5.5, 5.6, 4.8 |

That flatters the old code twice: it merged half as much, and its catalogue was still nearly empty. With both allowed for it takes about 3.0 µs, and the new one 2.1.
Those runs cannot tell the checksums apart. Three pairs on a busy machine had 1,957, 1,910 and 1,765 with the library's, and 1,696, 1,597 and 1,618 with ours. We kept it for those, and for the profile.

**In the real server under the fleet the store takes about 1.2 µs before merging, and so about 1.5 with it.** This is one profile on a busy machine, in ns a share:
rewriting 460, encoding 220, indexing 185, listing 115, committing 110, and the rest 110. The benchmark adds 0.3 for a scheduler that wakes only for the store. **So the aim of 1 µs is missed.**

## Whether merging keeps up

In two runs of 30 s no merge had ended. **Merging keeps up where the disk sustains three times the shares' bytes, and none of the virtual disks that we had is known to.**

Part of the cause was the pacing, for which those runs were too short. A merge begins once 64 segments or 16 GiB have come, and then rests
while it is ahead of 1.5 times their rate. So it ended after five thirds of the time that its segments took: 110 s under the fleet.

The other part is the disk, which we first overlooked. A merge stops altogether while rewriting is behind. These are single runs at the fleet's rate:

| The store is on | Logs and segments | Segments, over time |
|---|---|---|
| A tmpfs, with the old code and with the new | a sixteenth of their size, for 16 s | They swing between 34 and 68, so merging keeps up. |
| A disk that others were using | a thirty-second, for 13 s | They rise to 185, and no merge ends. In two more runs the backlog of logs filled. |
| The disk of a quiet machine, with the final code | their true size, for 135 s | They rise to 70, and **the first merge does not end.** |

In that last run no commit took over 9 ms for 33 s. Then the worst of most seconds took 35 to 116 ms, also while no merge ran, and the p99 was 55 ms without a merge and 65 with one.
So that disk does not even sustain the 530 MB a second of the log and its rewriting without stalls, and the merge mostly rested, as described below. The run cost 1,957 ns a share. We made none that reached 128 segments.

There was a fault in the pacing too. A merge counted only the segments that came while it ran. After a slow disk or an overload had left a pile, each merge still rested, and could fall 4 GiB behind for a backlog anew.
Removing its 36 files took more time, which nobody counted. A merge now counts the segments that already wait behind it too (`TestAMergeNeitherRestsNorWaitsWhileSegmentsHavePiledUp`).

**On the fleet's real machines the disks do not all keep up.** A server there wrote 550 MB a second, and about 1,050 once its first merge began in second 36.
Eight seconds later, two or three of the seven disks took only about 650. The p90 of their synced writes went from 2 ms to between 10 and 39, and stayed there. The fleet's median rose from 165 ms to between 250 and 500.
We infer that their hosts' caches were full. The log, its rewriting and the merges need 810 MB a second at that linger, so no pacing lets such a disk carry them for good.

What pacing can do is to give the saves the disk for a while, and to ask no more than it must:

- A merge keeps a lead of 1.25, and not 1.5. While it has that, it uses the disk for a quarter of the time, and not half.
- One of over 1 GiB rests after each slow commit, for fifty times as long as that took.
- It stops resting once 128 segments wait, which is after four minutes of the fleet, or when it would lack the room to finish. So that it has such room on a small disk, it takes a quarter of what is free, and not half.

**A run of 70 s therefore did not show that a disk is fast enough.** Those rests went with [the third write](two-writes.md).

## What failed, and our wrong guesses

- **We expected the copies to be the largest part.** It was Pebble, which no short run shows.
- **Writing segments past the cache** with streaming stores gained nothing: 1,845, 2,194 and 1,939 ns without it, against the second column above. [Its patch](streaming-stores.patch) is kept.
- **Fetching further ahead,** or touching each frame's page long before the frame: 321 to 346 ns in all five forms. The rewriter waits for the memory's bandwidth, and not for one line.
- **Tables without compression** brought out [an old bug](bugs/table-of-another-history.md), since equal sizes became likely.
- A tmpfs is no stand-in for a disk here. It copies each direct write, which doubled the figure.

## Not done

- **Changing holdings in place.** Their copies are 6 MB of garbage a second. [The rest of the garbage](server-memory.md) is gone.
- **Finding a listing's streams by their order,** in place of a map: 30 ns.
- **Sorting records into buckets as they come,** so that the rewriter reads within its cache. It might save 80 ns, for one more copy.
