# Servers on another branch counted towards the margin of writes

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Three servers were on a restored authority's branch, which lacked a host's revocation, and a fourth was down. `status` said that two more could fail, while that host's next life saved nothing. That breaks promise 39.

**Cause.** Every server that answered and had room was counted, whichever cluster file it had.

**Fix.** The margin of writes counts the servers of the one branch that has most. So `status --wait` also fails until the branches are joined.

**Cost.** The margin is too low for the hosts that both branches admit.

**Test.** `TestTheMarginOfWritesCountsTheServersOfOneBranch` in `internal/cli`.
