# The cuts of lives that have wholly expired are kept for ever

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server keeps the cut of every life that has wholly expired, which is about 30 MB a year for 40,000 hosts that come and go. It writes them all anew for each 1,024.

**What to do.** Nothing is needed but that room.

**Breaks.** 125.

**Shown by.** `TestTheCutsOfWhollyExpiredLivesDoNotPileUp`.

**Found by** a review.

**Evidence.** That test shows that a store keeps them all. The figure is [arithmetic](../registrars.md).

**Cause.** Such a cut is what keeps its life from being written again, and all cuts are in one file.

**What is left to try.** Fold the cuts of a host's old lives into one, and append to the file. No fix has been tried.
