# Some purged or expired bytes stay on a disk or in a bucket

Open.

**Kind.** Security.

**Effect.** Purged bytes stay, hidden, in a remote segment of which under a quarter is purged, and where their checkpoint is lost. After the loss of a data folder, no purge or expiry reaches an object that is damaged at both ends. An archived object stays if a restart comes between its expiry and its removal.

**What to do.** They are ciphertext, which no server hands out. If they must go, refill that server from an empty folder and an empty bucket.

**Shown by.** `TestASmallPurgeLeavesNothingInTheBucket`, for the first case.

**Found by** a review of [what may be deleted](../what-may-be-deleted.md).

**Evidence.** The other cases were only read. It is what the fixes for [buckets](purged-data-moves-to-the-bucket.md), [twins](purge-of-a-twin-after-a-failed-read.md) and [damaged objects](stray-with-a-damaged-index-stays.md) have left.

**Cause.** To rewrite a remote segment costs its download and upload. A host has shares in nearly every segment, so without that threshold each purge of a long life would rewrite the whole bucket. In the other cases the store has no proof of whose bytes they are, and it deletes nothing without proof.

**What is left to try.** Have `status` name such bytes, and let the operator order their removal. No fix has been tried.
