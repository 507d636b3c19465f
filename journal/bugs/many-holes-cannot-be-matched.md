# A stream with more holes than a list has stretches cannot be matched

Open. The false alarm is fixed, and the doubt stays.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If four peers await parts of a stream with over a hundred holes, a server that holds all of it stays `unconfirmed`.

**What to do.** Mend the peers that await those parts.

**Shown by.** `TestAServerThatHoldsAllOfAStreamWithManyHolesIsNotSaidToLackAny`.

**What it did.** If four peers await parts of a stream with more holes than a list has stretches, a server that holds all of it still says that it may lack saved entries.

**Found by** a review.

**Evidence.** Only that test shows it, with 148 holes in the awaited part.

**Cause.** A list has a bounded number of stretches for each stream, so [the lookup of what peers await](whole-servers-doubt-what-peers-await.md) cannot match them all.

**Fix.** With [three standings](../three-standings.md), such a server is `unconfirmed`, and adds nothing to an AT RISK. Asking a peer for the rest of one stream's stretches would end the doubt, and was not built.
