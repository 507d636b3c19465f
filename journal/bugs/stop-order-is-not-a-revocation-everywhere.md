# An exhibit and the watcher do not treat `stop` as a revocation

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** An exhibit of a life that the authority has ended with `stop` has no warning that its keys may have been stolen. `watch` calls that life `stopped`, and in need of a look, until the weekly expiry.

**Shown by.** No marked test yet.

**Found by** an independent tester.

**Cause.** Both go by the cluster file, which does not have such orders.

**What is left to try.** Put the order into the exhibit, and let the watcher believe an order that four servers list. No fix has been tried.
