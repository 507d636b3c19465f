# A purge of a twin deletes the holder's saved data, if that has moved to the remote store

Fixed.

**How it showed.** A restored authority gave a life's number out twice. The holder's epochs had all moved, and the server had restarted. The twin got receipts, and the purge of the twin deleted every record and object of the holder.

**Cause.** The store learnt whose a stream is by reading checkpoints, and passed over those in the remote store, so that writes would not wait for it.

**Fix.** A segment's index names the enrollment of each checkpoint, and indexes stay local. It counts even while the object is missing. Where an older index names none, the checkpoint is read from the remote store, and a failure to read it is an error.

**Cost.** A new kind of index frame (10), with 33 more bytes for each checkpoint. Stores with the old kind open as before, and merges convert them. An older program takes the new indexes for damage, so a server cannot go back. The first write to a stream whose newest epoch moved with an old index waits for one remote read.

**Test.** `TestAPurgeOfATwinSparesAHolderWhoseEpochsHaveMoved`, `TestAMovedStreamsEnrollmentIsKnownWithoutItsObjects`, `TestAnEnrollmentThatNoIndexNamesIsReadFromTheRemoteStore` and `TestIndexesOfTheFirstKindAreReadAndAMergeAddsTheirEnrollments` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
