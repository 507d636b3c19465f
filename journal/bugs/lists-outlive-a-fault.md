# A refill added up the lists of more than three faults, and a saved entry was lost

Fixed.

**How it showed.** A batch was on seven servers. Three of them got new disks. One of those read the list of another, which was empty. That other was refilled and called itself whole,
so the operator replaced the next disk. The first server now had six lists without the batch, and called itself whole too. One more new disk left the batch on three servers.
There was no thief and no liar, and never more than three faults at a time. The network had to keep the holders from the first server.

**Cause.** A list counted until its peer had been silent for 5 s, or for 30 s if it still answered pings. A refilled server stopped being a fault at once.

**Fix.** A list counts only while its peer stands by it, and a probation ends with a second wait: see [the decision](../probation.md).

**Tests.** `TestDisksThatAreReplacedInTurnLoseNothing` plays it on ten real servers. Both of its cases fail without the fix.

**Found by** an exhaustive search of [the model](../model.md), with lists that are read one by one.
