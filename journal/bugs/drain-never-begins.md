# A drain never begins while the data folder's disk is two thirds full

Fixed.

**How it showed.** In the promise check's `many-disks` with seed 2731, on a disk with 14% free, ten servers said `draining` for 90 s and moved none of their 2 to 3 MB. New segments went on moving, and nothing was lost.
In memory, where there was room, all ten had drained. The store's own tests had a disk that is never filling.

**Cause.** A drain made way for the data folder's segments whenever under a third of that disk was free, even if none was left to move.

**Fix.** It waits only while the data folder is filling and has a segment that can move.

**Test.** `TestADrainWaitsOnlyForTheSegmentsOfAFillingDataFolder` in `internal/server/store`.

**Found by** the independent check of the promises.
