# An accepted lost end kept the host's later lives `incomplete`

Fixed.

**Found by** an independent tester, in two runs of two. It is what remained of [the fix for the whole fleet](accepted-end-blinds-the-fleet.md).

**How it showed.** Life 1's end was lost and accepted, the life was revoked, and the host was reinstalled, wrote and stopped cleanly. `rebuild --life 2` exited with 3, and in a cluster with registrars would have done so for ever.

**Cause.** A statement has one state for the whole host, and its question names no life. `stateHoldings` says "starting" if any life awaits its end, so no statement counts for any life.

**Fix.** [A purge closes the life](../lost-ends.md). Servers then testify for its host again, since no rebuild calls a purged life intact. The first life is `damaged` from the first lost number, and the next one is `intact`.

**Cost.** Until the purge the later lives stay `incomplete`. They give all their entries.

**Test.** `TestAPurgeClosesALostEndAndLeavesTheNextLifeIntact`, for a last epoch, for the end of an epoch, and for all of a life.
