# A new disk called purged entries lost after a quiet hold

Fixed.

**Found by** an independent tester.

**How it showed.** A server was away during a purge and its clearance, and a quiet hold followed. New disks then listed a purged entry as saved and lost, and stayed out of the margin. That breaks promises 38 and 42.

**Cause.** The hold suspended the purge when the servers had erased only some of its epochs. A new disk fetched the rest, and found a hole before it.

**Fix.** No hole counts as lost that lies where an order in the cluster file purges. A rebuild calls that range `purged` too.

The first attempt excused only a life's lost end, and its test passed without it: `SignedEnd` allowed for purges already.

**Test.** `TestNothingIsLostThatAPurgeMayHaveErasedBeforeAQuietHold` in `internal/server`.
