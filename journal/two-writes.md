# Two writes for each byte

**Part.** Keeping.

**Subject.** Sorting five logs in memory, merging only on the way to slow storage, and what virtual disks do after 12 GB.

**Status.** Partly replaced by [saves-come-first.md](saves-come-first.md).

## The problem, and how we knew

A server of the fleet wrote each byte three times to the disk that also syncs its votes: 282 MB/s of log, 230 of fresh segments and 230 of merges. It read 230, or 690 with moves.
[No virtual disk that we had](store-cost.md#whether-merging-keeps-up) kept that up. Merges rested for up to four minutes after slow commits, which only hid it from runs of 70 s.

## The roofline

A commit is one write, in order of arrival. A reader wants a host's shares together. So each byte is written once to be saved, and once in its final order. In between, a **window** of all hosts' shares must be sorted,
and it lies either in memory or on the disk. From a disk it can be read in long pieces only if it was written in sorted pieces, which is the third write.

A window of 16 GiB gives an average host 430 kB in each segment. That matters where a read takes 8 ms, on a spinning disk, or 30, in a bucket. It matters little on the data folder's flash.

## The options

The data folder's traffic is in MB/s, for the fleet. Only the first and the last two rows were built, and the others are arithmetic.

| | Writes, reads without a move | With a move | What it costs |
|---|---|---|---|
| Log, fresh segment, merge | 740, 230 | 740, 690 | |
| [Keep the logs for good](write-once.md) | 282, 0 | | A quiet host is read at 5 MB/s, and 11% more is stored. |
| Sort each commit by host, and read 16 GiB of logs back in 32 slices | 510, 282 | 510, 740, or 282 and 282 if it goes straight to a disk | 8,000 reads of 35 kB a second. The indexes of 64 logs take 1.6 GB. For two minutes, repair has a read for each record. |
| Sort 16 GiB in memory | 510, 0 | 282, 0 | 40 GiB of memory, or 7 with a new format in which each host's window ends at its own time. A start has 32 GiB of logs. |
| Never merge in the data folder | 510, 0 | 510, 230 | Without disks or a bucket, a chapter has 8,000 rows, and a petabyte 2.7 million files. |
| **Sort five logs in memory** | **510, 0** | 510, 460 | 4.5 GiB more memory. Segments have 2 GiB, so spinning disks would seek eight times as often. |
| **And merge those as they move** | **510, 0** | **510, 230** | Objects still have 16 GiB. |

We chose the last. It needed no new format: five logs that are rewritten together have the name that their merge would have had.

A server with under 22.5 GiB, under 8,000 hosts, or company on its machine still writes three times. At 8,000 hosts that is 150 MB/s.

## What each change gains

**Five logs at once.** These are three alternating runs on a quiet machine, at true size, for 60 s. The old code merged eight segments at a time, so that it began in time, and it rested.

    go test ./internal/server/store -run none -bench Sustained -benchtime 1x -one-in 1 -for 60s -keep=false

| | 9f764244 | Five at once |
|---|---|---|
| ns a share | 2,351, 2,152, 2,095, with a quarter to a half merged | 2,302, 1,925, 1,908, with nothing left to merge |
| Garbage, bytes a share | 117 | 60 |
| Written and read, MB/s | | 482 and 2 |
| A commit's p99, ms | 6 to 7 alone, and 60 to 65 while a merge was due | 5.6, 5.0, 4.9 |

**The last row flatters the new code.** Its runs removed their finished segments, and the old ones kept them. We saw only afterwards that this matters: see [below](#what-a-virtual-disk-does).

**Even pacing.** A copy goes on only while it is less than an eighth ahead of the bytes that arrive. This is an eighth of the fleet's rate for 180 s, in a control group that may write 81 MB/s. That stands for a disk of 650. These are single runs on a busy machine, and finished segments were removed.

| | Written, MB/s | A commit's p90 and p99, ms | |
|---|---|---|---|
| Three writes, without rests | 79 | 94, 109 | Only 56% was merged, and segments piled up. |
| Five at once, and resting three times as long as each write took | 62 | 2.1, 35 | The rewriter ran in bursts at the limit. |
| Five at once, in step with the arrivals | 62 | **2.2, 5.9** | It kept up, with 480 to 540 MiB of logs at each peak. |

**Readers use the logs in memory.** A record now stays in a log for up to 16 s, where picking it off the disk would be a read of its own. This was not timed alone.

**Summing up a stream** now goes through eight logs, and took 0.2 cores of a server in the fleet, twice as much as before. Fetching its parts of all logs together took that from 5.9 µs to 3.2, in three pairs on a busy machine.

**A waiting log's index is saved,** past the page cache. A start after a kill with seven such logs and an unfinished one took 2.3 processor seconds. With one full log and no index, as before, it took 3.8.

## What it costs

| | 16 GiB | 2 GiB |
|---|---|---|
| One host's hour from the data folder, cold, ms | 18 | 34 |
| Finding a stream's rows at the end of a chapter, ms | 0.14, and 0.05 for the fresh segments | 1.5 to 2.2 |
| The catalogue for each petabyte, GB (arithmetic) | 75 | 600 |

Those are from `BenchmarkSegmentSize`, on a busy machine. They hold only for what stays in the data folder: everything on a server without disks or a bucket, and the last days on one with only a bucket.

A kill between a segment's rename and the removal of its five logs has the next start compare all five with it. We estimate that moment at 3% of the time, and the comparison at a minute of one core.
So it is done in the background, as for a replaced segment.

## What a virtual disk does

While we built this, the fleet's disks slowed down after 25 to 50 s although merges were resting. So we [played only the writes](plain-writes.patch), for 75 s, ten times each on 25 virtual machines.

| Logs are | Segments, MB/s | A synced write's p90, p99 and worst, in ms: means |
|---|---|---|
| kept | none | 2.7, 6.4, 31 |
| deleted after eight more, as now | 230 | 3.7, 11.6, 61 |
| overwritten in place, in a ring of ten | 230 | 2.9, 8.6, 39 |
| the same, in a ring of three | 230 | 2.2, 6.5, 35 |
| a ring of ten, and segments pause after each slow write | 165 to 230 | 2.7, 8.1, 50 |

**Nearly every layout slowed down once it had kept about 12 GB, even the one that writes once.** We infer that the hosts keep that much in their own caches, whatever the guest syncs, and only then write it out.
A log that is deleted soon may then never reach a real disk, which favours short-lived logs. One run of each on another machine fits that: a p99 of 3.5 ms with logs deleted after two more, and of 20 after eight.
So on such disks the old layout, for as long as its merges rest, may be easier than this one. In its steady state it is not, since fresh segments live for a minute.

**At twice the fleet's rate that makes the new layout worse in a short run.** In `BenchmarkFleet` with 80,000 hosts for 14 s, the log's writes went from under 15 ms to between 40 and 100 after 8 to 11 s, in all four runs.
Saves then fell 2 to 10 s behind. About 7 GB lay on the disk by then. With one log at a time no write took over 22 ms in two runs, which ended with about 6 GB there and no merge begun. Its worst waits were 156 ms, and 1.6 s on a busy host.
We first blamed the removal of five logs at once, but three of the four runs slowed down before it, and spreading it out changed nothing. No disk of this kind carries twice the fleet for good, in either layout: [in a longer run](saves-come-first.md#twice-the-fleet), one log at a time fell behind too.

We did not build the ring. It gains about 3 ms of a p99 that varies by more between machines. And a log's length would no longer show that someone has put an older copy in its place.

## What failed, and our wrong guesses

- **We took the bytes written for the whole cause.** On these disks it is also the bytes kept, which no layout lowers.
- **A failed move to a disk removed its object before the removal of its indexes was synced.** A power cut could then leave indexes without an object, beside the segments that they replace. Those are kept and taken back,
  so nothing was lost for good, but the server lacked them for a while. Plain moves had the same fault. `TestFailingEveryStepOfAMergingMoveLosesNothing` found it.
- **A server that returned under the fleet's load spent 0.6 cores for 25 s on touching this memory,** which was all that it had to spare for catching up. Under load that now takes a tenth of a core,
  and a segment has only as many logs as there is memory for so far. Such a server writes three times for its first minutes. We have not timed this on the fleet.
- **A lone log among groups of five became a fresh segment,** which never found a neighbour to be merged with. An independent tester found that, and also that a merging move gave up the ballast minutes before it needed the room.
- **Leaving every replaced log to the background** had a start show less than it later held, after a commit that had failed. `TestFailingEveryStepLosesNothing` refused that, so a log with a segment of its own is still compared at once.
