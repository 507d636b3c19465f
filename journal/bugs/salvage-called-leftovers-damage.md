# `salvage` called a sound spool damaged

Fixed.

**Found by** an independent tester.

**How it showed.** Once the first file of a spool had been saved and removed, `salvage` exited with 4, and spoke of records that no checkpoint vouches for.

**Cause.** A file can begin in the middle of an epoch, so its first batches outlive the file that has their checkpoint.

**Fix.** Batches without a checkpoint are no damage if the spool's state has passed their epoch. `salvage` counts them apart. An intruder could pass a record off as such, but he could as well remove it.

**Cost.** None.

**Test.** `TestSavedBatchesThatOutliveTheirCheckpointAreNoDamage`.
