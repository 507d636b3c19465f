# A thousand spools on one disk

**Part.** Saving.

**Subject.** Why a thousand whole emitters on one machine were slow, and what a spool's sync costs.

**Status.** Stands.

## The problem, and how we knew

With 1,000 whole emitters on the servers' own machine, [our p99 was 766 ms](beside-the-peers.md#saving) and that of NATS JetStream 104. We had two guesses: the syncs of
the spools, or Go's scheduler in the lab's three load processes.

## It is the disk

These are 10 s of `steady.json`, with whole emitters and two relays, on a quiet virtual machine with 32 cores and one disk. That has ext4 without a journal.
The variants came from throw-away builds, and ran in mixed order in two sittings. Every run is here, except one of the first sitting that did not start. None had a violation.

| The spools | p99, ms | p99 with a flush | The disk's writes a second, thousands | It was busy, % |
|---|---|---|---|---|
| As they were | 586, 461; 676, 144, 623 | 578, 397; 668, 80, 639 | 26 to 35 | 82 to 95 |
| The same, with 32 threads in a load process and not 64 | 457 | 414 | 32 | 94 |
| With zeros written ahead | 184; 190, 369, 627 | 121; 135, 324, 557 | 24 to 32 | 85 to 95 |
| With zeros, and past the page cache | 242, 338, 819 | 229, 297, 741 | 24 to 33 | 93 to 98 |
| **In memory, where a sync does nothing** | **106, 102, 105** | **26, 20, 26** | 5.6 to 5.7 | 37 to 52 |

The last row is an experiment and no result, since those hosts would lose their spools in a power cut. The servers' syncs were real in it, and the processes
and their threads were the same. So the scheduler is not the cause. The hosts sync 9,100 batches a second, at three requests each: the data, the inode and a flush.
That is about all that this disk can do, and the servers' commits wait in the same queue. At such a limit the p99 follows the disk's other tenants, which is why one
variant has anything from 144 to 676 ms. The two worst runs with zeros were in a minute in which the machine lost three to seven cores to its host.

A real host syncs about ten times a second, on a disk of its own. A NATS client keeps nothing. `swlab run --hosts-dir` and `make bench BENCHFLAGS='-hosts-dir DIR'` now
put the hosts' folders elsewhere.

## What was ours

A batch must be synced before it is sent, or a crash could have the host sign a rival of it (R6). So one sync for each batch stays. But the spool took its room
with `fallocate`, and a sync that reached into a new block had to record that the block was now written. A small program appended 2,500 bytes and synced them, over and over:

| The room is | 1,000 files flat out on that disk, syncs a second | One file on ext4 **with** a journal: ms a sync | kB written | flushes |
|---|---|---|---|---|
| not set aside | 14,000 | | | |
| from `fallocate` | 14,700 | 2.8, 2.2 | 13.9 | 1.6 |
| zeros, in one write | 18,600 | | | |
| **zeros, a block at a time** | 22,800 | 1.4, 1.2 | 6.4 | 1.0 |
| zeros, and the appends go past the page cache | 31,000 | | | |

The zeros themselves are not in these figures. They add one byte for each that is spooled. The file system with a journal was on a loop device of a busy machine.

**A quiet spool now writes 128 KiB of zeros ahead,** on ext4 and XFS. With a journal, which a real host has, that halves a sync. XFS was not measured. Without a journal the gain is
not shown by the first table, since ext4 then writes the inode at every sync for its time of change. Going past the page cache gained nothing there either, and
a resending would then have to read the disk, so it was not kept.

*A mistake:* at first any small group had zeros written ahead of it. In a busy emitter the small groups are the flushes, which then waited for them. That is the likely reason why their p99 [rose from 22 to 24 ms](server-cost.md#what-was-kept).
A large group now puts the zeros off.
