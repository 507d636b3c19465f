# Many stolen hosts and one liar delay the repair of other hosts

Fixed.

**How it showed.** Eight stolen hosts had each left four epochs of badly signed batches with many entries, and one liar answered fetches of those late. On simulated time, an empty disk
then got an honest host's 320 epochs back in about 18 s instead of 0.7. Nothing was lost.

**Cause.** [One stream takes half of repair's memory at most](thief-and-liar-starve-repair.md), but two can take all. Memory and the throttle both serve in the order of asking,
and a fetch that all honest peers had answered in vain kept its place in both while it waited for the liar.

**Fix.** Once a fetch is overdue and awaits three peers or fewer, it leaves the throttle. A first try then also moves to the memory of retries, and waits there as long as it used to.
If that memory has no room, it ends without a conclusion, and a retry hears those peers out. No lane was added, and it helps large honest epochs as much as small ones.
The refill now takes 1.5 s, and 3.8 s with 32 stolen hosts.

**Cost.** A first try that needs a slow honest peer fails once if the memory of retries is full. The answers of up to three overdue peers are no longer counted by the throttle.
On a link that repair has flooded, the goes of a large epoch are left as they were, since there it is the link that is slow.

**Limits.** A thief's junk still has to be fetched once, and waits for a liar until it is overdue, which is 0.1 s and three times what the first answer took. Retries still wait for each other.

**Test.** `TestManyThievesAndOneLiarCannotDelayTheRepairOfAnotherHost` in `internal/server` (tag `slow`).

**Found by** a reviewer of the fix for one thief and one liar.
