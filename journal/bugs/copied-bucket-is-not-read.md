# A server was ready on a copy of its bucket that had holes

Fixed.

**Found by** an independent tester.

**How it showed.** A bucket was copied to a new URL, with 300 kB of zeros in one object. `status --wait` succeeded, and that server and three others gave 35,829 of 40,000 entries.

**Cause.** Remote objects were compared by name and length. Only local files had a version that the store vouched for.

**Fix.** A remote object has one too: a hash of its place and its ETag, in the catalogue's field for objects on disks. One whose version differs, or that the catalogue does not know, is read whole before the server is ready.
The time of modification is left out, since a listing and an answer by name give it with different precision.

**Cost.** The whole bucket is read after a change of its URL, and after the loss of the catalogue or the data folder. Each move takes one more request.
An older release recorded no versions. For the objects that it moved, and read back then, the first version that is seen counts as verified, or each upgrade would read a petabyte. So the upgrade has to come before a copy.

**Test.** `TestAnObjectThatTheStoreHasNotReadIsReadBeforeItCounts` in `internal/server/store`. `TestARestartReadsNoObjectAgain` is its control.
