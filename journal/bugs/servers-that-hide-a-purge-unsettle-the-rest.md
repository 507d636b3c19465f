# Servers that only hid a purge unsettled all that had erased it

Fixed.

**Found by** an independent tester, in three runs of three.

**How it showed.** One server was dead, and three missed the clearance of a purge. The six that had erased said that they may lack saved entries, and `status` said that those were at risk.
So did a purge in a rolling upgrade from 93b3c97c. Nothing was lost. That breaks promise 39.

**Cause.** [A fix](hidden-entries-are-not-repaired.md) had servers list what they only hide. Memory compares two chains by their ends, and these now ended in different epochs.
So each side doubted the other's epochs below the purge. Only four such peers cause a look at the disk, but three and one that is not heard are enough to unsettle.

**Fix.** A server divides a chain where a purge begins, in its list, in what it awaits, and in its own side of the comparison. No message has changed.

| Option | |
|---|---|
| Ignore a peer's chain that ends in a purge | It would also ignore what the server truly lacks below the purge. |
| Divide only the list | Two servers that both hide would then doubt each other. |
| **Divide both sides** | Chosen. It also mends servers of 93b3c97c, which cannot be changed. |

A new disk that truly lacks hidden entries, which three peers list and a fourth may have, stays out of the margin until its clearance. That is right, since the fourth may have a hold.
[A wider purge](wider-purge-after-a-missed-clearance.md) has a second edge, and an entry of its own.

**Cost.** One outline is read for each hidden purge, and again whenever that chain changes.

**Tests.** `TestServersThatOnlyHideAPurgeUnsettleNobody` in `internal/server`, and `TestADividedChainEndsLikeOneThatWasPurged` in `internal/protocol/chain`.
The tester's scripts pass, with 93b3c97c too. In their case with a new disk, only that server is unsettled.
