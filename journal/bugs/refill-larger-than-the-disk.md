# A refill that is larger than the local disk fills it

Fixed.

**How it showed.** A server with a new disk or a new bucket was full although its bucket was empty.

**Cause.** Segments moved only by their age here, and a refill writes 90 days at once onto a disk for seven.

**Fix.** While less than a third of the disk is free, younger segments move too, the oldest first. While less than an eighth is free, repair waits for them.

**Cost.** Recent segments are pushed out to the remote store, which is slower to read.

**Test.** `TestARefillLargerThanTheLocalDiskMovesOn` and `TestMoreThanTheDiskHoldsIsTakenWithoutFillingIt` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
