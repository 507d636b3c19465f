# A join revokes a host's current life

Limit. It is fixed unless a branch turns up only after the authority has joined, recalled and begun the life.

**How it showed.** A restored authority revoked a host and began its next life. It then joined the branch that it had forgotten, which had revoked that host too. The new life was revoked by that.

**Cause.** An enrollment is void once its host has an order that it was signed without. That is what stops a forgotten life, and the two cases look alike.

**Fix.** A restored authority [notices that](number-given-out-again.md), and begins no life before `join` has run. The life then knows of both orders.

**What remains.** A file that was never published, and so was not among those that the operator gave to `join`, can still be joined later.

**Why no fix is possible.** Take two copies of the folder. One revokes the host and begins its next life, and the other only revokes the host. In the first history the other's order came first, and the life should stay.
In the second it came last, because that life was stolen and the operator had taken the wrong copy, and the life must stop (R2). The copies are offline and share nothing, so each signs the same bytes in both histories,
and whatever a join does in one it does in the other. The servers cannot help, since they never had the other's file. Nor can a date in the order: a copy whose clock is behind gives the second history the dates of the first.

So the join must either stop an honest host or let a stolen one write on. It does the first, and names the host before it signs. The operator can then stop that emitter cleanly, so that nothing is lost,
or leave the file out if nobody has it in force.

**Tests.** `TestARestoredAuthorityBeginsNoLifeBeforeItHasJoinedAndRecalled` in `internal/authority` is the part that is fixed. `TestAJoinCannotTellALateOrderFromAnEarlyOne` plays both histories, and compares the bytes.
`TestALateJoinRevokesALifeThatEitherOrderMayMean` checks the answer, and the script `late-join.txtar` that the host is named first.

**Found by** someone whom this entry did not record when it was written.
