# A join revokes a host's current life

Open. It is fixed unless a branch turns up only after the authority has joined, recalled and begun the life. For that case no fix is possible.

**Kind.** Writes can stop.

**Effect.** A join of a branch that turns up late revokes a host's current life, if each branch has revoked that host. No fix is possible, since an order against a stolen life looks the same.

**Shown by.** `TestALateJoinLeavesAHostsCurrentLifeAlone`.

**How it showed.** A restored authority revoked a host and began its next life. It then joined the branch that it had forgotten, which had revoked that host too. The new life was revoked by that.

**Cause.** An enrollment is void once its host has an order that it was signed without. That is what stops a forgotten life, and the two cases look alike.

**Fix.** A restored authority [notices that](number-given-out-again.md), and begins no life before `join` has run. The life then knows of both orders.

**What is open.** A file that was never published, and so was not among those that the operator gave to `join`, can still be joined later.

**Why no fix is possible.** Take two copies of the folder. One revokes the host and begins its next life, and the other only revokes the host. In the first history the other's order came first, and the life should stay.
In the second it came last, because that life was stolen and the operator had taken the wrong copy, and the life must stop (R2). The copies are offline and share nothing, so each signs the same bytes in both histories,
and whatever a join does in one it does in the other. The servers cannot help, since they never had the other's file. Nor can a date in the order: a copy whose clock is behind gives the second history the dates of the first.

So the join must either stop an honest host or let a stolen one write on. It does the first, and names the host before it signs. The operator can then stop that emitter cleanly, so that nothing is lost,
or leave the file out if nobody has it in force.

**Tests.** `TestARestoredAuthorityBeginsNoLifeBeforeItHasJoinedAndRecalled` in `internal/authority`. `TestAJoinCannotTellALateOrderFromAnEarlyOne` plays both histories, and compares the bytes.
`TestALateJoinLeavesAHostsCurrentLifeAlone` is expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** A join of a branch that [turns up late](join-revokes-a-current-life.md) revokes a host's current life, if each branch has revoked that host. `join` says so before it signs. The host saves nothing more until it has a new life.
This is a limit of what can be known: the other branch's order has the same bytes whether it came before that life or answers its theft.
