# Servers never refilled what a suspended purge had taken, and counted as whole

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A restored authority had forgotten a legal hold, and three servers obeyed its purge of that host. A join suspended the purge. `status --wait` then succeeded with a full margin, but a rebuild from those three and a fourth
gave 10 of 30 entries, until the three were restarted. They also counted towards the margin before the join. That breaks promises 6 and 39.

**Cause.** A server compares only the epochs that it may keep, and compares a stream again only when a peer's list changes. Nothing told repair that it might now keep more.

**Fix.** A cluster file that lifts a purge counts as a loss, so the server compares everything anew. Until the join, a server reports an unsettled stream if it knows of another branch with a hold that forbids one of its purges.
What had been punched out of segments needed [a fix of its own](holes-of-a-suspended-purge.md).

**Cost.** Those servers are on probation once after the join.

**Tests.** `TestAServerRefillsWhatASuspendedPurgeHadTaken` and `TestAServerThatHasPurgedWhatAnotherBranchHoldsDoesNotCountAsWhole` in `internal/server`.
