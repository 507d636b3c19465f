# A join revokes a host's current life

Open. It is fixed unless a branch turns up only after the authority has joined, recalled and begun the life.

**How it showed.** A restored authority revoked a host and began its next life. It then joined the branch that it had forgotten, which had revoked that host too. The new life was revoked by that.

**Cause.** An enrollment is void once its host has an order that it was signed without. That is what stops a forgotten life, and the two cases look alike.

**Fix.** A restored authority [notices that](bug-number-given-out-again.md), and begins no life before `join` has run. The life then knows of both orders.

**What is open.** A file that was never published, and so was not among those that the operator gave to `join`, can still be joined later. We looked at two cures. If only a host's last order counted,
a join in the other direction would bring a stolen life back. If the authority signed the enrollment anew with both orders, servers would take from a life that they had refused, and whole cuts and
closed windows rest on that never happening. Nothing that the authority has signed says which order came first. So the join stays on the safe side, and names the host before it signs.

**Tests.** `TestARestoredAuthorityBeginsNoLifeBeforeItHasJoinedAndRecalled` in `internal/authority`. `TestALateJoinLeavesAHostsCurrentLifeAlone` is expected to fail.
