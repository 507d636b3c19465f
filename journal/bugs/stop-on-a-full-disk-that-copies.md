# A stop on a full disk that copies on write can lose accepted entries

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** On ZFS, Btrfs and bcachefs, a snapshot or another program can take the room that the spool has reserved. If `emit` has to stop then, entries that it has accepted and not yet confirmed are lost. It says so, and exits with 1.

**Breaks.** 8.

**Shown by.** No marked test yet. This comes from reading.

**Cause.** An entry counts as accepted once room is reserved for it, and such a file system keeps no reservation.

**What is left to try.** Accepting nothing there while the free room is below a floor.

**Found by** a review.
