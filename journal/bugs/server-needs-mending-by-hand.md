# Two faults leave a server in need of mending by hand

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If most clocks were ahead at a server's first start, it ends grants early until someone removes `steady-time`. One that has lost an object can stay out of the margin until it is refilled from an empty folder.

**What to do.** Remove `steady-time` from its data folder, or refill it from an empty one.

**Breaks.** 42, 44.

**Shown by.** `TestClocksThatWereAheadAtTheFirstStartEndNoGrantEarly`, `TestALostUnsavedBatchSilencesNoServerWhileThreePeersAreDown`.

**Found by** a review.

**Evidence.** Only those tests show it. [The runbooks](../../docs/runbooks.md) have the steps.

**Cause.** [The steady time](ended-grant-and-clocks-set-back.md) never goes back. [A missing object](margin-with-missing-objects.md) is awaited until seven peers deny having what it held.

**What is left to try.** Let a signed time from the authority reset the steady time. Stop awaiting an object once a comparison with all peers finds nothing lacking. No fix has been tried.

**Why a server cannot mend its steady time alone.** All ten clocks show February at the first start, and then jump to January. Someone shows a grant that ends in January.
In one history it is January, and the grant must work. In the other it is February, an intruder has set the clocks back, and it must not. Disks, clocks and messages are the same.
A signed time helps only if it answers a number that the server has just drawn, since an old one could have been kept back. That is again a step by hand.
A second review found this sound. For the lost object there is no such proof.
