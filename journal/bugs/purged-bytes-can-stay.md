# Some purged or expired bytes stay on a disk or in a bucket

Open.

**Kind.** Security.

**Effect.** Purged bytes stay, hidden, in a remote segment of which under a quarter is purged, and where their checkpoint is lost. After the loss of a data folder, no purge or expiry reaches an object that is damaged at both ends.

**Shown by.** No marked test yet.

**Found by** a review of [what may be deleted](../what-may-be-deleted.md).

**Evidence.** It was only read. It is what the fixes for [buckets](purged-data-moves-to-the-bucket.md), [twins](purge-of-a-twin-after-a-failed-read.md) and [damaged objects](stray-with-a-damaged-index-stays.md) have left.

**Cause.** To rewrite a remote segment costs its download and upload. In the other two cases the store has no proof of whose bytes they are, and it deletes nothing without proof.

**What is left to try.** Have `status` name such bytes, and let the operator order their removal. No fix has been tried.
