# A stop on a full disk that copies on write called entries accepted that were lost

Limit. The false count is fixed. The entries are still lost, as [the limits](../../docs/limits.md#beyond-the-margin) say.

**Found by** a review.

**How it showed.** On ZFS, Btrfs and bcachefs, a snapshot or another program can take the room that the spool has reserved. If `emit` had to stop then, its last line counted entries as accepted that were in no spool. That broke promise 8.

**Cause.** An entry counted as accepted once room was reserved for it, and such a file system keeps no reservation.

**Fix.** A closed emitter counts as accepted only what is in the spool, and the rest as refused. `emit` still says how many those are, and exits with 1.

**What no design can mend.** Without a disk those entries cannot be kept. A floor of free room would only narrow the case, since another program can take any room between an entry's sealing and its write.
Nor may they go to the servers unspooled, since the next start would use their numbers again. So standard input, syslog and Go's `Append` are exposed, as at a kill, and the stream shows a crash there.

**Cost.** None. While the emitter runs, its count of accepted entries still includes those on their way to the spool.

**Test.** `TestAStopOnADiskThatTakesNoChangeCallsAcceptedOnlyWhatItHasSpooled`.
