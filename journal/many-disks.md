# Many disks

**Part.** Keeping.

**Subject.** Sixty plain disks, of which a lost one costs only its own bytes.

**Status.** Stands.

## The problem

A server holds 1.17 PB, on about sixty disks. With one folder and no RAID, one lost disk was a lost server, whose refill takes a month. RAID 6 costs 12 to 25% more bytes, on top of a code that already survives six lost shares.

## What we chose

A disk is a second kind of place for a moved segment, beside the bucket. The blocks go there, and the indexes stay in the data folder. So all that was built for missing objects holds at once: the server knows exactly what it awaits, denies none of it,
and stays out of the margin even when all ten have lost the same. The move, the loss, the return, the forgetting and the strays are written once for both.

| Question | Options | Choice |
|---|---|---|
| Which disk has an object? | A disk's id in the file's name; a table in the catalogue; look for it. | Look. Names are unique, so swapped disks and objects that were copied by hand need no code. |
| How does expiry reach a disk that was away? | Keep a note for each object, for ever; judge each object that has no indexes. | Judge it. The code that takes back a kept file already did that. It also covers crashes, and a data folder that is lost or rolled back. |
| When is a lost object forgotten? | Never; on the operator's word; once it is repaired. | Once it is repaired. That [had lost data before](bugs/lost-bucket-is-not-forgotten.md), and is safe now that a forgotten object is found again. |
| Is an empty folder a new disk or a bare mount point? | A command that labels disks; the folder's device; its mount point. | The mount point, compared with the one on record. A new disk then needs no restart, and plain folders on one file system work for tests. |
| What if a flag is left out? | Refuse to start; treat the disk as lost; drain it; read it. | Read it, change nothing there, and raise the alert. Refusing would stop ten servers for one wrong template. Changing it would harm the originals when someone runs a copy of the data folder. |
| How is a hung disk survived? | A watcher that marks it; a goroutine for each call. | A goroutine for each call, with memory of its own. A watcher would leave readers stuck in the kernel with their locks. It costs one copy of each byte. |

A dead disk still lists its files from the kernel's cache, so each look also reads one block past the cache. No file stays open, so that a disk can be unmounted under a running server.

## What went wrong

- The check of an upload went by the size of the local file, which for a segment on a disk is only its indexes. So 99.7% was not read back before the disk's copy went. A second reading found it (`TestAllOfASegmentFromADiskIsReadBack`).
- "Drained" went by the segments in force. It was said of a disk with strays, and of a second path to a disk in use. A second reading found those too.
- Forgetting a repaired segment counted as a loss, so the server compared anew for each one. A run of the real program showed it in the log.
- The first run of the lab's fault passed although no server had a disk. That fault now fails if it finds nothing to take.

## Figures

With one of four disks lost, and segments that end in the middle of epochs, the server repairs under 1.1 times that disk's entries (`TestALostDiskIsRepairedAtTheCostOfItsOwnBytesWhileWritesGoOn`).
In `workloads/lost-disks.json`, the p99 was 106 ms before the faults and 109 ms after three servers had each lost a disk, in one run on a shared machine. Thirty schedules of the simulator with this fault broke no promise.

## Not done

No real spinning disk, hot swap or unmounting was tried. The tests use folders, and a file system that fails on request.

Nor was the loss of a disk played with a whole fleet's streams. It puts nearly all epochs in doubt, and their indexes are read again. `BenchmarkLostDisk` measures 2.2 CPU seconds for a stream of 90 days, which is 25 core-hours for the fleet.
So there is now one reader for each 1,024 streams, up to half the cores. Listing what is awaited took 2.3 s more for a stream, and takes 0.14 s since it reads only the neighbours of what is missing.
Until the repair ends, every stream has 128 stretches in memory and in its server's lists.

We looked at that cost again, and left it. A loss doubts the whole range between a stream's first and last lost epoch, so all its indexes are read, where the neighbours of 1,400 holes would do.
But holdings keep 128 sections and 8 doubts, and a digest for the rest. Each repaired epoch makes that digest unknown, and its range is read again anyway. A real cure needs holdings for each chapter, in the catalogue.
