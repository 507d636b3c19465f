# A refill fills the local disk while its segments are being verified

Fixed.

**How it showed.** By reading, and then in a test. On a nearly full disk whose segments were all unverified, as after a boot, repair did not wait for them to move to the remote store.

**Cause.** Repair waits only if moving will make room, and only verified segments counted for that.

**Fix.** Those that have yet to be verified count too. They are read by themselves, the oldest first, and then move.

**Cost.** None.

**Test.** `TestRepairAwaitsTheMovesOfSegmentsThatAreNotVerifiedYet` in `internal/server/store`.

**Found by** someone whom this entry did not record when it was written.
