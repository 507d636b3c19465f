# A stop on a full disk that copies on write can lose accepted entries

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** On ZFS, Btrfs and bcachefs, a snapshot or another program can take the room that the spool has reserved. If `emit` has to stop then, entries that it has accepted and not yet confirmed are lost. It says so, and exits with 1.

**Breaks.** 8.

**Shown by.** `TestAStopOnADiskThatTakesNoChangeAtAllLosesNothing`.

**Cause.** An entry counts as accepted once room is reserved for it, and such a file system keeps no reservation.

**What is left to try.** A floor of free room was worked out and not built. It would only narrow the case, since another program can take any room between an entry's acceptance and its write.
Nor may the entries go to the servers unspooled, since the next start would use their numbers again. A fix has to count an entry as accepted only once it is written.

**Found by** a review.
