# Whoever had cuts from before a quiet hold could still hand them in

Fixed.

**Found by** a review of [the first fix of `hold --quiet`](quiet-hold-misses-signed-orders.md).

**How it showed.** `expire publish` refused cuts from before a quiet hold, but a server obeyed them from anyone else. That breaks promise 46.

**Cause.** The servers knew nothing of a quiet hold.

**Fix.** They get it [sealed](../quiet-holds.md#sealed-holds), and it contests those cuts as a hold in the cluster file would. A server has six peers' sealed holds before it obeys any cut.
An authority that was ever restored contests all cuts that it could have signed. [A rebuild](liar-shows-a-cut-from-before-a-quiet-hold.md) is another matter.

**Cost.** Each ping between servers has one more short question. While a quiet hold lasts, a server that has missed an earlier cut keeps those entries until that life's next cut, or the release.

**Tests.** `TestNobodyCanHandInCutsThatAQuietHoldHasOutdated` in `internal/server`, and `TestASealedHoldContestsEveryEarlierCut` in `internal/authority`.
