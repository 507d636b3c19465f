# A quiet hold reported success while signed orders could still delete what it covered

Fixed.

**Found by** an independent tester.

**How it showed.** After `expire sign`, `hold --quiet` said that the hold was in force and that there was nothing to publish. `expire publish` then deleted the held entries. That breaks promise 46.

**Cause.** `expire publish` goes by the cluster file, which a quiet hold left alone.

**Fix.** The servers get the hold [sealed](../quiet-holds.md#sealed-holds), and `hold --quiet` says that it is not in force against earlier orders until seven have it.

**The first fix,** which [is still needed](sealed-holds-left-behind.md), signs a successor of the cluster file that changes nothing. [Hosts see that](quiet-hold-shows-as-a-version.md), [only the operator's command heeds it](outdated-cuts-can-be-handed-in.md), and it [stops no purge](quiet-hold-misses-a-signed-purge.md).

**Test.** `TestAQuietHoldStopsCutsThatAreNotYetPublished` and `quiet-hold-after-a-purge.txtar` in `test/operator`.
