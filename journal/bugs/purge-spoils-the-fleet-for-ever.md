# After one purge, no search or audit of the fleet exits with 0 again

Open in part.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a life is purged from its first epoch and its host is never reinstalled, later searches and audits of the fleet can exit with 4 for good. A search also names every purge of a host as a blind spot, whatever its window.

**What to do.** Purge from epoch 2, or enroll that name again and let it write.

**Shown by.** `TestAPurgeOfAHostsOnlyLifeDamagesNoLaterWindowOfTheFleet`.

**Found by** an independent tester.

**How it showed.** A flood was purged as the runbook says, and the host was reinstalled. Two hundred days later, with that life long expired, a search, an audit, `rebuild --all` and `tail --once` of today all exited with 4.
The search called today "purged". So the proof of absence was gone for the whole fleet, and true damage hid behind the same code. That breaks promises 21 and 27.

**Cause.** A purged life got `purged` in every window that it had not passed, and every excuse for a life that lies before a window left purged ones out. The order stays in the cluster file, and each list added a life for it.

**Fix.** A purge takes only what was saved before the servers refused that life. So the finding is excused by the same receipts as a revoked life's missing end (R22), or by a whole cut that is dated, with the order, before the window. Both verifiers have the rule.
The weaker excuse, that a life has long been silent, does not count, since the purge hides its last epochs. An order adds no life to a list once it is as old as the expired lives that the lists leave out.

The order's own date would have been simpler, but proves nothing: a thief can write until the revocation is published.

**Cost.** Old evidence of such a window gets a better verdict. If a life is purged from its first epoch, no checkpoint shows which revocations it knew of, so it is excused only if it was revoked by its number, as the runbook does.

**What remains.** A second tester found that a life without a checkpoint is never cut whole, and has no later life to excuse it. Such a life could be cut whole, or any host's receipts could excuse it.
The blind spot stays because nothing shows what times the purged epochs claimed.

**Test.** `TestAPurgeDamagesNoWindowThatBeginsAfterItsLifeWasRefused` in `test/verifier`. Only the tester's script, on a moved clock, has tried the whole cut and the lists.
