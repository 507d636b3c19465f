# Servers claimed what a suspended purge had punched out

Fixed.

**Found by** a tester who attacked the fix for [a suspended purge](suspended-purge-is-not-refilled.md).

**How it showed.** Three servers with 27 MB of segments had obeyed a purge that a join then suspended. `status --wait` succeeded with a full margin, but a rebuild from those three and a fourth gave 5,000 of 15,000 entries.
That breaks promises 6 and 39. Only the scrub found the loss, and in a large store it can take a month to come round.

**Cause.** A purge punches out blocks, and leaves the indexes that list them. Once the order was lifted the store claimed those epochs again, so comparing anew showed nothing. A move takes such holes along to the remote store.

**Fix.** The store vouches for a stream whose purge is suspended only once it has read all its blocks, local or remote. The holes are then damage like any other.

**Cost.** The server reads that stream before it is ready.

**Limits.** A server that is down from before the join until the hold is released and a later epoch is purged never sees the suspended order. That has [an entry of its own](holes-of-a-narrowed-purge.md).

**Tests.** `TestTheStoreDoesNotVouchForWhatASuspendedPurgeHasPunchedOut` and `TestTheHolesOfASuspendedPurgeAreFoundInTheRemoteStore` (tag `integration`) in `internal/server/store`.
