# A quiet hold kept the alert `ExpiryOverdue` on

Fixed.

**Found by** an independent tester.

**How it showed.** `ShardWitnessExpiryOverdue` was pending just after a good expiry. It then hid any real lapse, and hinted at the hold.

**Cause.** A server counted every life that could have been cut, and could not know of a quiet hold.

**Fix.** `expire sign` writes the lives that it has left uncut into [the sealed hold](../quiet-holds.md#sealed-holds), and the servers do not count those.

**Turned down.** An alert on the age of the newest cut would have missed a life with a broken chain, and hosts that the asker's grant leaves out. A hold on all hosts would still have raised it.

**Test.** `TestALifeThatAQuietHoldHasSparedIsNotOverdue` in `test/operator`.
