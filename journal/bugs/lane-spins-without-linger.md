# A fetcher spins when all jobs but one have ended

Fixed.

**How it showed.** A run over 200 hosts on a simulated clock, four at a time and with ten honest servers, never ended. It depended on the order in which goroutines ran, so any test of many hosts could hang.

**Cause.** A part that waits for company is looked at again after a quarter of the linger. The linger falls to zero when one job is left, so the timer fired again at once. On a real clock that
lasts until the part's hold is over. A simulated clock never gets there.

**Fix.** Nothing is held while the linger is zero.

**Cost.** None.

**Test.** `TestAPartIsNotHeldOnceThereIsNoLinger` in `internal/fetch`.

**Found by** someone whom this entry did not record when it was written.
