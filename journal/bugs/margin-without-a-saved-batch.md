# A server counted towards the margin while it lacked a saved batch

Fixed.

**How it showed.** Three servers missed a saved batch, and three liars denied it. If the three could not call one honest holder, or had
tried to fetch it and failed, `status` showed the full margin. The runbook then replaced a holder's disk, and the batch was lost.

**Cause.** A server counted as unsettled only its frontier, which is what was saved before it began to compare.

**Fix.** It counts every stream of which four peers could hold something that it lacks. A peer that it does not hear could hold anything.
The only exception is an epoch that all its holders have served and that fails the checks, with all nine heard.
`internal/protocol/catchup/margin.go` has the invariant and its proof. `status` names the peers that a server does not hear.
The margin in `deploy/prometheus/alerts.yml` had counted every ready server, and now leaves these out too.

**Cost.** The margin is more cautious. While a server is down, three liars can take the others out of it by claiming anything, and while three are down, so can
a batch that reached one server. Nothing tells that from a saved batch whose holders are away. Writes, readiness and statements are as before.
The Status message has a new field.

**Tests.** `TestAServerThatCannotHearAPeerDoesNotCountTowardsTheMargin`, `TestAServerThatHasFailedToFetchDoesNotCountTowardsTheMargin`,
`TestALaterHoleCountsAgainstTheMarginWhoeverIsHeard`, `TestALaterHoleThatHasFailedCountsAgainstTheMarginUnlessItIsJunk`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
