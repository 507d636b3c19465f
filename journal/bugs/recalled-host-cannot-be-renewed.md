# A restored authority cannot renew a host that was once revoked

Fixed.

**Found by** an independent tester.

**How it showed.** After the runbook's three steps, the host's own request was refused, since it "repeats a key" of that very host. The host stopped saving when its enrollment ended. That breaks promise 51.

**Cause.** A request has had `after_version` since 98e5f562. A record that is recalled from an enrollment lacks it, and whole requests were compared.

**Fix.** Only the role, the name and the keys are compared.

**Cost.** None.

**Tests.** `TestARecalledHostIsRenewedByItsOwnRequest` in `internal/authority`.
