# A spool that has filled its disk cannot free itself

Fixed.

On a file system that copies on write, [a ballast](../full-disks-and-bad-bits.md) now holds all the room that is promised. `TestASpoolThatHasFilledADiskWhichSetsNoRoomAsideFreesItself` and `TestADiskThatCopiesOnWriteLosesNothingThatWasAccepted` pass on a made-up disk. No real ZFS was at hand.

What follows is the account from before that.

It is fixed on file systems that can set room aside, and open on those that cannot, such as ZFS.

**How it shows.** A spool filled its disk during an outage. Twenty-five runs then each got their checkpoints' receipts, and were killed before the batch with those was saved.
With all servers back, the host saved nothing more. On a disk where zeros take no room, one outage that spans a checkpoint is enough.

**Cause.** Saved batches keep their files until their checkpoint's receipts are sealed and saved (R11), and that takes room. A run could not tell that an earlier one had sealed
those receipts, so each opened an epoch and sealed them all again, until the room that is kept for this was gone. Where no room can be kept, there is none the first time.

**Fix.** A batch's record says whose receipts it carries, and no run seals those again. A start without room waits until all of the spool is saved. It then opens an epoch
only if receipts are still to be sealed, or once the files are gone.

**Cost.** The spool's log has a new kind of record. Older spools are read as before, but an earlier release cannot read a spool with such a record: stop cleanly, with everything saved, before going back.

**What is left to try.** A file of random bytes would hold room on any file system. But entries that were accepted before the disk filled are chained ahead of the receipts, and would use that room first.
The state would have to keep the checkpoints whose receipts are owed, so that saved batches can go at once, and such a file would make room for writing the state. That changes what a run may report as saved, and has not been built. Nor has a file of random bytes that grows with all that is promised: it would double the room that is taken on every file system, and no ZFS was at hand to try it on.
A full disk of this kind has no room for [the tally of refusals](refusals-without-room.md) either.

**Test.** `TestASpoolThatHasFilledItsDiskFreesItselfAfterManyRunsThatGotTheirReceipts` passes. `TestASpoolThatHasFilledADiskWhichSetsNoRoomAsideFreesItself` is expected to fail.

**Found by** someone whom this entry did not record when it was written.
