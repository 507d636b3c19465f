# With two paths to one disk, every long move to it fails

Fixed.

**How it showed.** By reading, and then in a test.

**Cause.** Each look at a disk removed unfinished files, unless a move by that very path was under way.

**Fix.** The look asks the store whether that object is being written.

**Cost.** None.

**Test.** `TestALookByASecondPathToADiskSpoilsNoMove` in `internal/server/store`.

**Found by** an independent tester.
