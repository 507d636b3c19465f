# A rebuild's waits for shares that do arrive have no bound

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Liars who are needed and send true shares slowly can hold up a rebuild without a bound. So can a thief's large epochs.

**What to do.** Bring more honest servers back, or ask for a shorter range.

**Breaks.** 43.

**Shown by.** `TestANeededLiarCannotHoldARebuildWithSlowTrueShares`.

**Found by** a review. It is what [the one account for waiting](liars-hold-a-rebuild-for-minutes.md) does not cover. On a simulated clock, 10 MB of entries took 125 s.

**Cause.** True shares earn time back, since [a slow honest holder](../one-account-for-waiting.md) must not be given up.

**What is left to try.** Bound what a rebuild reads of a thief's epochs. No fix has been tried.

**Two histories.** The fourth holder sends true shares at 20 KiB/s. In one it is honest and has a narrow link, and promise 4 wants every entry. In the other it lies, and promise 43 wants an end after a minute.
The rebuild gets the same bytes at the same times, so it keeps the entries. A second review found that sound where the slow holder is needed. It does not cover a thief's large epochs.
