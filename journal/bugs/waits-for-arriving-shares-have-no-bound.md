# A rebuild's waits for shares that do arrive have no bound

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Liars who are needed and send true shares slowly can hold up a rebuild without a bound. So can a thief's large epochs.

**Breaks.** 43.

**Shown by.** No marked test yet.

**Found by** a review. It is what [the one account for waiting](liars-hold-a-rebuild-for-minutes.md) does not cover, and was only read.

**Cause.** True shares earn time back, since [a slow honest holder](../one-account-for-waiting.md) must not be given up.

**What is left to try.** Bound what a rebuild reads of a thief's epochs. No fix has been tried.
