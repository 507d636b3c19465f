# A quiet hold showed as a cluster file that changed nothing

Fixed.

**Found by** a review of [the fix that caused it](quiet-hold-misses-signed-orders.md).

**How it showed.** If there might be unpublished cuts, `hold --quiet` signed a new version. An intruder on a host could see that nothing else had changed, and guess why. That breaks promise 75.

**Cause.** The cluster file was the only way to tell the servers anything, and every host gets it.

**Fix.** That version is gone. The servers get [a sealed hold](../quiet-holds.md#sealed-holds), and refuse to show it to a host or a relay.

**Tests.** `TestAQuietHoldContestsEveryEarlierCutAndSignsNoVersion` in `internal/authority`, and `TestAHostLearnsNothingOfSealedHoldsAndNobodyForgesARelease` in `internal/server`.
