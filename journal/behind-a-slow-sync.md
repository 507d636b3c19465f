# A slow sync costs time, and no throughput

**Part.** Saving.

**Subject.** Three bounds that turned a disk's delay into a limit on what a server takes in, and what replaced them.

**Status.** Stands.

## The problem, and how we knew

In [the fleet's worst runs](where-the-time-goes.md) one of seven disks had spells of slow syncs, and the backlog grew to half a minute. The loudest hosts got most of it.
But a sync of 60 ms should cost a save four times that, and no more: it waits for the sync under way and for its own, twice.

Any bound on what waits for a sync, divided by the time of that sync, is a bound on the rate. We found three by reading, and then gave the rig's server a sleep before each sync.

| Bound | It was meant for | The rate that it allowed | Now |
|---|---|---|---|
| 16,384 unsynced votes stopped all reading. | A server that is short of processors | The fleet's, up to syncs of 30 ms | They may take a third of the waiting room. That is over a second of the fleet on a server of 24 GB, and as before on the smallest. |
| Hosts with over 32 KiB in a commit shared 4 MiB. | Floods | About 20 MB/s with syncs of 100 ms, when far more hosts count as loud | Three quarters of the last commit, if that is more |
| 64 MiB could wait for a commit. | Memory | The fleet's, up to syncs of 200 ms | 256 MiB, or a 64th of the memory. Repair's part of a commit is as it was. |

**Work that waits for a processor is still kept short,** since more offers would only take that processor. Work that waits for the disk is bounded by its memory. A link that stands idle through each sync seldom has the room to make up for it.

The room for loud hosts is less than the commit that sets it. So floods cannot widen it by themselves, and add at most three times what the others bring. Below 1.3 MB a commit, nothing has changed.

## The numbers

    go test ./test/oneserver -run none -bench Fleet -benchtime 1x -silent 3 -tick 6ms -ahead 2s -linger 100ms -for 3s -cores 0-7 -own-cores 16-31

The sleep is one line in `osFile.Sync`, and begins six seconds after the start. These are waits for a receipt in ms, in three alternating rounds on a quiet machine.

| | abd86f5f | With the first two changes | With all three |
|---|---|---|---|
| Syncs of 60 ms: p99 | 8,430, 8,107, 8,033 | | **293, 292, 302** |
| Syncs of 250 ms: p99 | | 1,357, 1,651, 1,254 | **1,142, 1,172, 1,129** |
| No sleep, a linger of 64 ms, and the process stopped for 700 ms: seconds until it is level | 0.45, 0.37, 0.35 | | 0.49, 0.30, 0.33 |

The first two were timed by themselves only in single pairs, on three cores of a crowded machine.

| | Before | After |
|---|---|---|
| Reading on. 16,000 hosts, 168,000 shares a second, syncs of 100 ms: p99 | 8,238 | 495 |
| The room for loud hosts. 40,000 hosts, a linger of 180 ms, syncs of 200 ms: p99.9 | 9,755 | 880 |
| The same: the longest wait | 16,642 | 1,033 |
| Both. `BenchmarkReturn` with 16,000 hosts and syncs of 80 ms: live shares that are stored within 1.5 s | 39 to 58% | 100% |

The rig counts by the batch, so its p99 hardly showed the loud hosts: 884 and 868. The fleet's counts by the entry, and the loudest host has 1.3% of those.
The last row looks like the servers that returned to the fleet and took in two thirds of its load. We have not shown that it was their cause.

## What failed, and our wrong guesses

- **We had raised the first bound once before, and [put it back](waves.md#what-failed-and-our-wrong-guesses)** for want of a figure. The rig's disk had never been slow and steady.
- **We took the stalls for the disks' own.** A server that does not read also does not answer pings, so it looked like a full link too.
- **With syncs of 450 ms on three crowded cores the third change showed nothing:** 5,754 and 5,761. That server was short of processors, so we timed it again.

## What is left

A relay has 8 MB open at a server, which for forty is 1.3 s of the fleet. Syncs of over 300 ms therefore still limit the rate.
That is not rare. In a later run of the fleet, three of the seven disks stalled for 2 to 6 s at a time, and the p99 was 20 s.
