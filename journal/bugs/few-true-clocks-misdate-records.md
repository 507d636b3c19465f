# Records get wrong dates while fewer than five peers tell the true time

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server can date records wrongly for good if under five of its peers tell the true time, or only four have answered since its start. Grants and expiry go by those dates.

**Breaks.** 4, 48.

**Shown by.** `TestTheOnlyFourPeersDoNotSetTheDateOfWhatIsRepaired`.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs. It is what the fixes for [clocks that are behind](wrong-clock-ages-records.md) and [ahead](four-clocks-date-a-repair.md) have left.

**Cause.** A date rests on the fifth latest of the peers' clocks, and is never revised.

**What is left to try.** Date an epoch by the seven receipts that its host seals, and let repair wait for a fifth clock. No fix has been tried.
