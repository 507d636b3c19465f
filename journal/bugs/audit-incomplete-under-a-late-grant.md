# An audit under a grant with a beginning was `incomplete` with ten healthy servers

Fixed.

**Found by** an independent tester.

**How it showed.** Hosts were stopped or killed before a grant's beginning, and started after it. `audit` without a period exited with 3, and said to try again when more servers are up. `hosts --look-back 24h` said `incomplete`.

**Cause.** An audit [rebuilds the time around each restart](audit-without-a-period-misses-a-rewritten-log.md). It kept that window within the grant, but the window's edge needs the epoch before the stop, which the grant does not open.

**Fix.** Such a rebuild makes an audit `incomplete` only if another try could open more. If the grant bars an epoch, a caveat says that a log may have been rewritten unseen.

**Test.** `TestAStopFromBeforeAGrantMakesNoAuditIncomplete`.
