# A segment that came back lost its rows

Fixed.

**Found by** a random test of a running store with three disks, in 2 of 350 runs.

**How it showed.** A file of indexes was lost while the server was down, and the store made it again from the object. The store then claimed those epochs in its stretches, and could not read them.

**Cause.** The segment comes back under its old id. The removal of its old rows had seen that it was gone, and then removed the new ones.

**Fix.** The look and the removal hold the lock under which segments come back.

**Tests.** `TestASegmentThatComesBackWhileItsRowsAreRemovedKeepsThem` and `TestTroublesThatPassCostARunningStoreNothing` in `internal/server/store`.
