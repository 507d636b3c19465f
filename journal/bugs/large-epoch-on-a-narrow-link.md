# A large epoch is never repaired over a very narrow link

Fixed.

**How it showed.** On a simulated link of 1 Mbit/s with a deep buffer, a server lacked one epoch of 12 MB, which that link could bring in 100 s. After five minutes it had stored nothing.

**Cause.** [One fetch is always allowed](repair-floods-a-narrow-link.md), and it asked for the whole epoch. Pings queued behind that and ran out of time, so the round ended, and the next began the same fetch again.

**Fix.** Once repair has made pings take three seconds, it fetches large epochs a few batches at a time, until the throttle's limit is high again. It goes by the size of what has passed the checks.
That ends with the first go that [leaves something out](liar-and-a-narrow-link.md), so what counts as junk is still decided by whole answers. The epoch now takes a little over two minutes.

**Cost.** None on a link that repair has not flooded. On one that it has, a large epoch takes some dozens of round trips, and a thief's junk one more go for each size that is tried.
[The largest batches](large-batch-on-a-narrow-link.md) needed a fix of their own. [Repair can still stop short of the end](repair-stalls-on-a-narrow-link.md).

**Test.** `TestALargeEpochIsRepairedOverAVeryNarrowLink` in `internal/server` (tag `slow`).

**Found by** someone whom this entry did not record when it was written.
