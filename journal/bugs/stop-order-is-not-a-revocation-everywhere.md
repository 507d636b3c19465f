# An exhibit and the watcher do not treat `stop` as a revocation

Fixed for the orders that servers still have. [One that old servers have forgotten](exhibit-misses-a-stop-from-old-servers.md) has its own entry.

**Found by** an independent tester.

**Cause.** Both go by the cluster file, which does not have such orders.

**Fix.** The watcher takes an order that four servers list for a revocation. `exhibit` asks seven servers for the orders of `stop` that they keep for good, and puts those of its lives into the file. Both verifiers then name the life as revoked.
The order in a rebuild's statements would not do, since the weekly expiry replaces that by a retirement.

**Cost.** Earlier releases refuse an exhibit that has such an order. An exhibit cannot show an order that was given after it was made.

**Tests.** `TestAWatcherAndAnExhibitTakeAnOrderToStopForARevocation`, and two cases of `exhibits.json`.
