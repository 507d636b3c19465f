# One importer

**Part.** Keeping.

**Subject.** One owner, and one loop, for every file that may have records which the store lacks.

**Status.** Stands.

## The problem

Kept files, copies under way and strays were looked after in five files, by methods of `Store` that shared its state. Two loops took records back, and they disagreed.
That of strays went on if the store had lost something meanwhile, or a purge had been lifted. That of kept files did not look, and deleted the file.

## What we chose

The type `importer` owns that state, and `drain` is the one loop. A file goes only after a pass that has found nothing lacking, and in which nothing was lost.

That fixed a fault. If a replacement was lost while a kept file was being compared with it, the kept file could go although it was by then the server's only copy.
The peers still had theirs. `TestAKeptFileStaysIfTheStoreLosesSomethingWhileItIsCompared` loses it at each read in turn.

| Option | Why not |
|---|---|
| Repeat the pass until nothing is lost, as strays did | A kept file that is awaited while the bucket is down may take the same records back in each pass, and each counts as a loss. So a file now waits for its next attempt. |
| Remove a kept file only once all segments are verified, as strays are | After each boot, what a crash has left would take its room until the whole disk has been read. We left that difference. |
| One table of all that is unread | Some of those files stop writes, and others only keep the server from denying anything. They would need their kinds again. |

`Store` went from 517 methods to 475, and the code is no shorter. Verifying, scrubbing and the hiding of cuts and purges are still its own.
