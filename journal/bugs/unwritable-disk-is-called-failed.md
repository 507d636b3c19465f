# A new disk with the wrong owner is called `failed`

Fixed.

**How it showed.** After `mkfs` without `chown`, `status` called the disk `failed`, for which the guide says to replace it.

**Cause.** Every error of a look counted as a failure of the disk.

**Fix.** A refused permission, a read-only file system and a lack of room make it `unwritable`.

**Cost.** None.

**Test.** `TestANewDiskWithTheWrongOwnerIsCalledUnwritable` in `internal/server/store`.

**Found by** an independent tester.
