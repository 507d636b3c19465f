# The write path's cost on one machine

**Part.** Saving.

**Subject.** Where the write path's CPU goes.

**Status.** Stands.

The target is 16 s of server CPU, all ten summed, for a million entries of `workloads/peak.json`. **It is missed.** A first
pass took it from 57 s to 31 s. [A second](#the-second-pass) took that load without its faults from 28 s to 23 s, and a
server's p99 at full size from 50 ms to 9. After the first, one emitter at 50 entries/s took 2.9% of a core, against 1%.

Figures are from a quiet 32-core virtual machine (AMD EPYC) unless they say *busy*, which was the same kind of machine at
a load average of 90 to 200. Every run had zero violations. Each figure is one run; where there were more, all are given.
*Before* is bab9f22.

## Where it went

`perf record -g` on the ten servers at 100,000 entries/s (busy). Checking and filing shares was only a fifth:

| | |
|---|---|
| Go's monitor thread, which polls every 20 µs after each wake-up | 21% |
| Go's scheduler, waking and parking threads for 32 cores | 18% |
| checking and filing shares | 20% |
| the log: encoding, writing and `fdatasync` | 14% |
| reading from sockets | 8% |
| building, signing and sending receipts | 11% |

By arithmetic, each server woke for about 1,100 messages and 300 commits a second, with some 16 shares in a message.
We had suspected the direct write to a growing file. With its sync it was 10%.

## What was kept

1. **Small groups are committed 12 ms apart, not 4.** Small is under 512 kB, some 500 records, so a server at 200,000
   records/s does as before. An urgent offer still commits at once. The extra wait is left out of the load that the
   server reports, or idleness would have read as load.
2. **An emitter of many hosts ticks every 16 ms, not 4**, while the servers report almost no load and a tick has under
   160 hosts. Lingers are rounded down, so this costs 5% more batches instead of time.
3. **A quiet server keeps to one core** (`internal/cli/cores.go`), as `emit` did. It takes them all back within 50 ms
   once it uses three quarters of that one, or goroutines queue for it. The second test came from thinking, not from a
   failure: reads of a cold disk hold a core without using it.
4. **A timer slack of 1 ms**, which is the only handle on the monitor. We first changed it along with the cores. But
   setting it on all threads stops the process until each has left its system call, a slow `fdatasync` included. So it
   is set once, at the start, and holds under load too.
5. **Rewriting keeps its memory** for the next log. Having the kernel clear fresh pages was 10% of the profile once the
   rest had shrunk, and four fifths of rewriting. It is 5% now, for logs that are larger than any before. A short run's
   peak memory rose from 290 to 410 MB.

100,000 entries/s for 12 s, no faults:

| | CPU s a million | p99 ms | flushed, p99 ms | stored per byte |
|---|---|---|---|---|
| before | 54.5 | 91 | 24 | 3.73 |
| 1, 2, 5, slack 0.3 ms, all 32 cores | 29.4 | 98 | 48 | 3.77 |
| the same on two cores | 25.7, 28.6 | 96, 97 | 27, 19 | 3.77 |
| the same on one core | 25.1, 26.2 | 97, 98 | 19, 26 | 3.78 |

To tell the slack's share (busy; 8 s, three clusters at a time): before, 36.8; with 1 and 2 alone, 30.5; with a slack of
1 ms too, 27.2; with one core instead, 28.8; with both, 25.4. Among the servers of one run, those given 1 ms used 17-18%
of a core where those with 0.3 ms used 20-21%.

The whole workloads, at 5eb2b7c. That also has e9504fb, by which catching up steps back:

| | CPU s a million | p99 ms: whole run | before the kill | during it | catching up | flushed | stored |
|---|---|---|---|---|---|---|---|
| peak.json, before | 57.1 | 354 | 92 | 95 | 516 | 268 | 3.46 |
| peak.json, after | 31.3 | 223 | 118 | 97 | 293 | 119 | 3.52 |
| steady.json for 20 s, after | 29.2 | 98 | | | | 14 | 3.71 |

The 118 ms is worse than before and is not explained. The same figure was 99 ms on the busy machine. The emitters' CPU
on peak.json fell from 307 s to 232 s.

## Under heavy load

To see that a busy server was not hurt: 4,000 hosts with a linger of 12 ms, and `GOMAXPROCS=8`, alternately. One machine
cannot give ten servers 200,000 records/s each, so that case itself was not run.

| records/s a server | | p99 ms | server CPU s |
|---|---|---|---|
| about 90,000, for 7 s | before | 623, 106, 80 | 60, 61, 67 |
| | after | 41, 54, 43 | 51, 50, 50 |
| about 105,000, for 10 s | before | 266 | 92 |
| | after | **451** | 84 |

The last pair came first, and worried us. Both of its runs waited for the host's processors (11 s and 18 s), as did the
first two *before* runs above (167 s and 50 s), so only the pair of 80 and 43 is clean. The heavier pair was not repeated.

## What is left

A profile of all of peak.json (busy, slack 0.3 ms) had 205 s. About 55 s of it fell to the catching up after the kill.
The rest is spread wide: checking and filing shares 44 s, much of it SHA-256 that the format asks for; scheduler and
monitor 31 s; commits 25 s; rewriting 20 s; reading sockets 13 s. A hundred flushed entries a second mean about a
hundred commits a second on each server, whatever the spacing. No single item would bring 31 down to 16.

- *Huge pages for the heap.* Collapsing three running servers' heaps from outside saved them about 7% against their
  neighbours (busy). Go has no setting for it. The second pass found a way.
- *A longer linger* is the other lever, and costs the main figure: see [linger.md](linger.md).
- Not tried: ticks that all emitters share.

## A fault in the measure

Short runs reported from 3.8 to 7.5 stored bytes per byte for the same data. Servers rewrite their last log 2 s after
the load ends, the lab looked after 3 s, and so it often counted that log twice. It now waits until the folders' size
stands still, and counts the servers' CPU up to then, that rewriting included. The 8 s runs above predate this.

## The second pass

One machine cannot give ten servers a full fleet's shares, so we gave them to one. `test/oneserver` runs the real program
under 200,000 shares a second from 40,000 hosts on 16 connections, with nine peers that hold nothing. It times each share
from when it was due to its receipt. All profiles and small trials below were *busy* (a load of 35 to 65).

### What holds up a commit

We set out to save CPU, and expected the collector to be the tail. It was 1% of the profile. Three other things were.

**Fresh memory.** On these virtual machines the first touch of a page can cost 20 µs, and on real servers the p99 jumped in
just the seconds in which the process grew. Huge pages (84a7680) made the prefetches three times cheaper, but they move 2 MiB
of that cost into one fault, which perf found in decoding shares and in building receipts. Now a goroutine has the kernel
provide the heap's pages ahead of use (`internal/cli/heap.go`), and a profile had no such fault left outside it and rewriting.
Groups, tallies, receipt trees and index entries are used again, and the collector's target is 200%, not 300.

Go has no setting for huge pages, but advice stays with addresses, so it is given to objects that then die untouched. Our
first version used one object of 4 GiB. The runtime clears all of an object that begins in used memory, so in one start of six it touched everything.

**Removing a log.** Commits waited now and then for no reason that a profile showed. With a writer syncing 512 KiB every 3 ms,
on ext4 mounted with `discard`:

| removing 256 MiB | takes, ms | the longest sync meanwhile, ms |
|---|---|---|
| at once, four times | 27 to 48 | 22, 25, 28, 24 |
| by truncating 1, **2**, 4, 8 MiB at a time | 124, **64**, 59, 70 | 2.4, **2.6**, 4.3, 7.3 |

At full size a log goes every 1.2 s, so that was 2% of the time, and a merge removes 16 GiB. The name goes first, so a
crash leaves nothing new, and a file that has another name is left whole.

**One lock.** Encoding each record as it comes, straight into the memory that the disk reads, saved two copies. But it doubled
the time in `committer.add` (5% of the profile to 10%), which held the lock for all connections. Prefetching brought that to 7%,
and it was not enough: slower real servers queued for that lock with idle cores. dd723f1 split it, and put one copy back.

### What saved CPU

- Socket calls do not tell the scheduler, and the committer writes receipts itself unless there are over 32 connections to
  answer. What a socket has no room for goes out in the background. At 19,000 shares/s the monitor went from 7% to 4%.
- Shares are checked sixteen at a time, and find their checkpoint in a table that can be prefetched. Go's map took 3.4%, and no less with short keys.
- Fingerprints lie in pages by index, in place of a sorted list that was copied as it grew.
- Rewriting no longer sorts 40,000 names for each log (3.5%), and a waiting log's index is saved only when more wait than a start scans at once (4%).
- With up to 8,000 streams a log is 64 MiB, since the first touch of the memory that it is rewritten in was 5% of a peak run. That stores 0.6% more.

### Before and after

Alternately, three runs each, lowest / median / highest. *Before* is 5bbae63. *After* also has the cheaper hashing, key
unwrapping and emitter of the same days. One server for 12 s on a quiet machine, after being 2662e26:

| | 8 cores, before | after | 4 cores, before | after |
|---|---|---|---|---|
| µs of CPU a share | 9.6 / 10.3 / 12.7 | 8.3 / 8.8 / 9.3 | 9.1 / 9.3 / 9.4 | 6.7 / 7.8 / 8.5 |
| p50 to the receipt, ms | 5.6 / 5.8 / 7.8 | 4.9 / 5.0 / 5.1 | 5.4 / 5.5 / 5.6 | 4.5 / 4.9 / 5.1 |
| p99, ms | 35 / 50 / 656 | 8.8 / 9.0 / 9.5 | 18 / 38 / 39 | 8.1 / 9.6 / 22 |
| p99.9, ms | 57 / 72 / 754 | 11 / 12 / 15 | 29 / 51 / 55 | 10 / **48** / **82** |
| memory, MiB | 1,585 / 1,623 / 1,820 | 1,240 / 1,315 / 1,335 | 1,542 / 1,592 / 1,612 | 1,247 / 1,292 / 1,330 |
| µs for a host's first checkpoint | 763 / 802 / 880 | 780 / 791 / 795 | 728 / 776 / 793 | 641 / 688 / 778 |

The next two are of b3988f8. Their machine waited 26 to 84 s in each run for its host's processors, so the waits say little.

| | before | after |
|---|---|---|
| peak.json for 22 s, without doubling or faults: server CPU, s a million | 25.3 / 28.4 / 33.6 | 22.9 / 22.9 / 25.3 |
| p99 to saved, ms | 103 / 110 / 117 | 101 / 108 / 115 |
| p99 with a flush, ms | 38 / 41 / 57 | 31 / **46** / 47 |
| largest server, MB | 524 / 557 / 584 | 334 / 341 / 351 |
| one server, 4,000 hosts with their own connections, for 5 s: µs a share | 59 / 61 / 62 | 50 / 52 / 54 |
| p99 to the receipt, ms | 83 / 119 / 237 | 45 / 45 / 47 |

So the tail at full size shrank much, the CPU by a sixth, and flushed entries gained nothing that we could show.

### What did not pay

- *Preallocated or recycled logs.* A write of 128 KiB with its sync took 193 µs of CPU when appended, 181 into preallocated
  blocks, 190 with `O_DSYNC` and 158 over old data; of 768 KiB, 147, 165, 152 and 126. Recycling would save about 1% of a server
  and 0.1 ms, and blur where a log ends. This file system has no journal; one that has may gain more.
- *More cores for a quiet server.* Side by side at 19,000 shares/s, a share cost 11.4 µs on one core, 12.9 to 14.3 on two to
  eight, and 13.0 by our rule, with no clear difference in waits. Asking for two crowded looks before it takes all cores cut the
  time on all from 22-37% to 7%, and saved nothing that we could measure.

### What is left

At full size (fb475c7): hashing 20%, rewriting 16%, reading and decrypting 10%, filing 10%, first touches while the
process grows 9%, checkpoints 8%, commits 6%. In 50 s of peak.json with its faults (8d4bc8e), of 155 s: commits with their
receipts and wake-ups about 40, hashing 17, checkpoints 16 (10 of them in the first seconds), first touches 16, catching up
15. Reaching 16 s a million takes fewer batches or fewer flushes, or SHA-256 in vector instructions of our own, which we did not want to ask an auditor to read.
With a connection for each host, half of the time is the kernel's.
