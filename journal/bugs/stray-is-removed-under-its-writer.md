# An object whose copy has stalled is removed under its writer

Fixed.

**How it showed.** An object was being moved onto each server's disk, beside a new data folder. The copies stalled for 330 s. The servers removed the objects, and the copies then ended without an error.

**Cause.** A damaged stray went once it had been unchanged for five minutes. [The fix for the data folder](half-copied-file-is-deleted.md) asks the kernel for a writer, but did not do so on the disks.

**Fix.** A stray leaves a disk only if it has no writer, and is still as it was before it was read. While one has a writer and no end, the server counts as starting, until it has read the object after the copy. That does not depend on whether the object can be understood, so a copy that breaks off holds up nothing.

**Cost.** A server takes no writes during such a copy. Each stray costs one lease at a start, and at each turn of settling.

**Test.** `TestAStrayIsNotRemovedUnderItsWriter` and `TestAStrayWhoseCopyBreaksOffKeepsNoStoreWaiting` in `internal/server/store`.

**Found by** an independent tester.
