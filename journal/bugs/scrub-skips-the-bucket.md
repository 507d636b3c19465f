# One failed request makes the scrub skip the rest of a bucket

Fixed.

**How it showed.** After one failed read, a pass found the rot in none of ten objects. The next pass began with the oldest again, so a large bucket's later objects might never be read.

**Cause.** The scrub took one failure for an outage, and left all later remote segments for the next pass.

**Fix.** It goes on with the next segment, and tries those that failed again at the end, seven times in 21 hours. Its noted place does not move while the remote store is failing.

**Cost.** An object that is never given out makes each pass 21 hours longer. A restart forgets the segments that were put off before the noted place, and they wait for the next pass.

**Test.** `TestAShortFailureOfTheRemoteStoreCostsTheScrubNoSegment` in `internal/server/store`.

**Found by** someone whom this entry did not record when it was written.
