# A join brought back the orders that `revoke host '*'` had replaced

Fixed.

**How it showed.** The orders of a full cluster file were [replaced](last-room-of-the-cluster-file.md), and the fleet began new lives. The authority was restored from an earlier backup, placed a hold, and joined the servers' file.
The join revoked the current life of every host that had ever been revoked, though the restored authority had revoked none. It also took all the room again.

**Cause.** A join kept each order of either branch, and took one that a branch had replaced for one that it had never known.

**Fix.** The files that two branches name show a version that they have shared. An order up to that version which one of them lacks was replaced there, and the join leaves it out.
It does so only if that branch's orders for every host make each host's count rise, so no life comes back even if that conclusion were wrong.

**Cost.** Where the branch with the old orders has made joins of its own since the two parted, the shared version is underestimated, and its latest shared orders may be kept. `join` then names their hosts before it signs.

**Tests.** `TestAJoinDoesNotBringFoldedOrdersBack` and `TestNoFoldOrJoinBringsALifeBack` in `internal/authority`.

**Found by** someone whom this entry did not record when it was written.
