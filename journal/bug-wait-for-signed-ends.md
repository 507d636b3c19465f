# Liars could hold up a run by the wait for signed ends, for every host anew

Fixed.

**How it showed.** With one host at a time, three silent servers cost each host 0.35 s, and three liars 0.7 s. That broke the promise that liars hold up a run for about a minute in all.

**Cause.** The two waits for [signed ends](bug-provable-loss-is-intact.md) counted against no allowance.

**Fix.** What the run loses by them is charged to the servers that are waited for, [in a count of its own](bug-distant-servers-are-doubted.md). Only three times the fourth statement's time is free, and the time for which
a question waits for company. Once the run has lost 20 s in this way, those servers are neither waited for nor asked for signed ends.

**Cost.** Honest servers that are always much slower than the others look the same. In a long run with few jobs they go unheard too, and a tail that all seven others have lost then gets the verdict
that those seven give it, which can be `intact`. That takes more than three faults. A host that is rebuilt alone is not affected, and `--patience` scales the allowance.

**Tests.** `TestTheWaitForSignedEndsDelaysARunByABoundedTime` and `TestLiarsWhoAreALittleLateWithSignedEndsDelayARunByABoundedTime`, in `internal/investigate/gather`.
