# A purge on a full disk blocks all later cluster files

Fixed.

**How it showed.** Two calls of `publish` timed out, and the server opened a key share for a revoked grant.

**Cause.** While it held the lock that every cluster file needs, the server waited for the commit with the purged life's last batch. That commit was waiting for room.

**Fix.** The purged epochs are closed to writes at once. If their commit has not ended, they are taken out of memory in the background.

**Cost.** None.

**Test.** `TestAPurgeOnAFullDiskDoesNotHoldUpLaterRevocations` in `internal/server`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
