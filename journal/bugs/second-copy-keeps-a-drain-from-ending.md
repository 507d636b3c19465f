# A second copy of an object, or an empty one, keeps a drain from ending

Fixed.

**How it showed.** After a true copy of the old disk to the new one, `status` said `draining` for good, and no purge reached the old copy. An object of length 0 had the same effect.

**Cause.** A file was a stray only if its name was not in use, and a disk was searched only if its bytes differed from those in use. Removing passed over the size 0.

**Fix.** The store goes by names. A segment with a second copy moves again, after which neither copy's name is in use. To delete the second copy directly would save that move, but needs proof that two paths are two files, which a link or a second mount can defeat.

**Cost.** Copying a disk by hand before draining it saves no time.

**Test.** `TestASecondCopyOfAnObjectGoes` and `TestAnEmptyObjectKeepsNoDrainFromEnding` in `internal/server/store`.

**Found by** an independent tester.
