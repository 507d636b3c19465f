# Many stolen hosts and one liar delay the repair of other hosts

Open.

**How it shows.** Eight stolen hosts have each left four epochs of badly signed batches with many entries, and one liar answers fetches of those late. On simulated time, an empty disk
then gets an honest host's 320 epochs back in about 18 s instead of 0.7. Nothing is lost.

**Cause.** [One stream takes half of repair's memory at most](bug-thief-and-liar-starve-repair.md), but two can take all. Memory and the throttle both serve in the order of asking, so small fetches wait
behind large ones, and a large one that has failed keeps its room while it waits for the liar.

**What was tried.** No fix was built. Small fetches would need a lane of their own, in the memory and in the throttle. That would not help an honest host whose epochs are large.

**Test.** `TestManyThievesAndOneLiarCannotDelayTheRepairOfAnotherHost` in `internal/server` (tag `slow`), expected to fail.
