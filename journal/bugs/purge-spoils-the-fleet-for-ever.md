# After one purge, no search or audit of the fleet exits with 0 again

Fixed.

**Found by** an independent tester.

**How it showed.** A flood was purged as the runbook says, and the host was reinstalled. Two hundred days later, with that life long expired, a search, an audit, `rebuild --all` and `tail --once` of today all exited with 4.
The search called today "purged". So the proof of absence was gone for the whole fleet, and true damage hid behind the same code. That breaks promises 21 and 27.

**Cause.** A purged life got `purged` in every window that it had not passed, and every excuse for a life that lies before a window left purged ones out. The order stays in the cluster file, and each list added a life for it.

**Fix.** A purge takes only what was saved before the servers refused that life. So the finding is excused by the same receipts as a revoked life's missing end (R22), or by a whole cut that is dated, with the order, before the window. Both verifiers have the rule.
The weaker excuse, that a life has long been silent, does not count, since the purge hides its last epochs. An order adds no life to a list once it is as old as the expired lives that the lists leave out.

The order's own date would have been simpler, but proves nothing: a thief can write until the revocation is published.

**Cost.** Old evidence of such a window gets a better verdict. If a life is purged from its first epoch, no checkpoint shows which revocations it knew of, so it is excused only if it was revoked by its number, as the runbook does.

**Test.** `TestAPurgeDamagesNoWindowThatBeginsAfterItsLifeWasRefused` in `test/verifier`. Only the tester's script, on a moved clock, has tried the whole cut and the lists.
