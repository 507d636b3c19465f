# Held entries were deleted if only the cluster file was carried after a quiet hold

Fixed.

**Found by** an independent tester.

**How it showed.** Cuts were signed, and a quiet hold followed. The operator carried only `cluster.json`, as the earlier guide said. `publish` and `expire publish` exited with 0, and all ten deleted the held entries. That breaks promise 46.

**Cause.** [Sealed holds](../quiet-holds.md#sealed-holds) had replaced the version that outdates earlier cuts, and nothing showed that their file was missing. We had rewritten the test that would have noticed.

**Fix.** `hold --quiet` signs that version again, and exits with 3 again if one of its hosts has a purge. The cost is that [hosts can see the version](quiet-hold-shows-as-a-version.md).

**Tests.** `TestAQuietHoldStopsCutsThatAreNotYetPublished` and `TestAVersionIsSignedOnlyIfThereMayBeCutsToOutdate` are back as they were. `quiet-hold-after-a-purge.txtar` has the exit code.
