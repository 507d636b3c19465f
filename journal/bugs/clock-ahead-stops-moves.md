# A clock that was ahead for one commit keeps all later segments from moving

Fixed.

**How it showed.** After one commit under a clock that was a year ahead, no later segment moved to the remote store until the disk was two thirds full.

**Cause.** The time of a commit never went back while the process ran, and segments move by that time.

**Fix.** It never goes back within one log, and each new log begins with the clock as it is. The one segment with the wrong time moves when room is short.

**Cost.** None.

**Test.** `TestAClockThatWasAheadForAMomentKeepsNothingElseFromMoving` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
