# A quiet hold did not stop a purge that was signed already

Fixed.

**Found by** an independent tester, as a part of [another bug](quiet-hold-misses-signed-orders.md).

**How it showed.** A purge was signed, a quiet hold followed, and the next `publish` erased what it covered. `hold --quiet` exited with 3, and only a hold that every host sees could stop that.

**Cause.** A purge stands in the cluster file, and only a change of that file could suspend it. We had wrongly concluded that nothing can suspend it quietly.

**Fix.** [The sealed hold](../quiet-holds.md#sealed-holds) names that purge, and the servers suspend it until the release. One that gets the cluster file first is refilled by the others.
A rebuild goes by the cluster file, and reports those epochs as `purged` until the hold is placed there.

**Tests.** `TestAQuietHoldKeepsAnEarlierPurgeWaiting` in `internal/server`, and `TestAQuietHoldStopsAPurgeThatIsNotYetPublished` in `test/operator`.
