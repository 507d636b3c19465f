# Liars could hold up a run by the wait for signed ends, for every host anew

Fixed.

**How it showed.** With one host at a time, three silent servers cost each host 0.35 s, and three liars 0.7 s. That broke the promise that liars hold up a run for about a minute in all.

**Cause.** The two waits for [signed ends](provable-loss-is-intact.md) counted against no allowance.

**Fix.** What the run loses by them is charged to the servers that are waited for, [in a count of its own](distant-servers-are-doubted.md). Only three times the fourth statement's time is free, and the time for which
a question waits for company. Once the run has lost 10 s in this way, the statements of those servers are no longer waited for.

**Cost.** Honest servers that are always much slower than the others look the same. In a long run with few jobs they went unheard too, which was [a bug of its own](long-run-misses-a-lost-tail.md).

**Tests.** `TestTheWaitForSignedEndsDelaysARunByABoundedTime` and `TestLiarsWhoAreALittleLateWithSignedEndsDelayARunByABoundedTime`, in `internal/investigate/gather`.

**Found by** someone whom this entry did not record when it was written.
