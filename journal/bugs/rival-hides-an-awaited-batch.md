# A rival that nobody held had an awaited batch called a gap

Fixed. This fix was for a rival with the same numbers, and [a later one](longer-rival-hides-an-awaited-batch.md) is for all others.

**Found by** the tester who checked the promises after the fixes for awaited rivals. It was shown on scripted hosts, with the real prover and evidence, and not on running servers.

**How it showed.** A host's batch was on four honest servers, and one of them was away. One liar showed a thief's header for the same position. In about half of the histories the rebuild said `damaged` and `gap`,
and nothing told the investigator to try again. That breaks promises 3 and 18.

**Cause.** Of two signed batches that had the same numbers and did not open, the first in order said why those were missing.

**Fix.** A missing batch is `unavailable` if an awaited one has any of its numbers (R20). The specification and both verifiers changed.

**Cost.** While that server is away, a real loss of such a batch is `unavailable` too.

**Test.** `TestARivalThatNobodyHoldsDoesNotMakeAnAwaitedBatchAGap` in `rebuild`.
