# A revoked life hid the true one from `watch` and `hosts`

Fixed.

**How it showed.** A stolen registrar began a second life of a running host, and the authority revoked it. `watch` then said `retired`, with no need of a look, and still did two minutes
after the true emitter was killed. If the false life was ended by `stop`, the host stayed `stopped`. `hosts` called the true life `replaced`.

**Cause.** Both took a host's last life to speak for it, unless that was retired. They did not think of the two other ways in which the authority ends a life.

**Fix.** A life that is revoked, or stopped by an order, replaces none that may still write. The watcher learns of a revoked key only once it has the life's enrollment, so it then
asks for the lists again. `hosts` shows a life that an order has stopped as `revoked`.

**Test.** `TestARevokedLifeHidesNoEarlierOneFromAWatcher` in `test/attack`, and `TestARevokedLifeReplacesNoneThatMayStillWrite` in `internal/cli/investigate`.

**Found by** an independent tester.
