# A bad sector, as a real drive reports it, is not repaired, and stops the scrub or a start

Fixed.

**How it showed.** A file system was made to fail one sector with `ENODATA`, which is what Linux gives a direct read for a medium error. The scrub failed there at each try and found nothing beyond it, while `status --wait` succeeded.
With that sector in the last log, every start exited with 1. On a further disk, the whole object was called lost and back ten times.

**Cause.** The store knew three errors of a failed read: `EIO`, `EUCLEAN` and `EBADMSG`.

**Fix.** Every error of a read now leaves those bytes unread, unless the process is short of memory or descriptors, or the file or its whole disk is away. They are repaired, and the file is kept until then.
A segment that the server may not open becomes unverified, and the scrub and the verifying go on past it.

**Test.** `TestABadSectorIsFoundWhateverItsError`, `TestAMediumErrorInTheLastLogStopsNoStart`, `TestAMediumErrorOnADiskIsNoMissingObject` and `TestTheScrubGoesOnPastASegmentThatCannotBeOpened` in `internal/server/store`. No failing drive was used.

**Found by** an independent tester.
