# A stream with more holes than a list has stretches cannot be matched

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If four peers await parts of a stream with more holes than a list has stretches, a server that holds all of it still says that it may lack saved entries.

**Breaks.** 42.

**Shown by.** `TestAServerThatHoldsAllOfAStreamWithManyHolesStaysInTheMargin`.

**Found by** a review.

**Evidence.** Only that test shows it, with 148 holes in the awaited part.

**Cause.** A list has a bounded number of stretches for each stream, so [the lookup of what peers await](whole-servers-doubt-what-peers-await.md) cannot match them all.

**What is left to try.** Let a server ask a peer for the rest of one stream's stretches. No fix has been tried.
