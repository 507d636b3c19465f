# After a kill in a merging move, a server takes no writes for minutes

Fixed.

**How it showed.** A server was killed while it merged two segments on their way out, with three others down. If the kill came before the old segments were removed, a second start took no writes for over 153 s. If it came while the object was read back from a disk, one start took none for 12 s. At the fleet's size that is hours, and minutes.

**Cause.** Both were the rules for a restored folder. The first start noted each replaced segment as kept, and the next awaited whatever had a note. A stray was awaited unless one segment covered its numbers, and a merge is covered by several. The comparison read a block for each host and epoch, since a merge joins runs.

**Fix.** A replaced segment that is older than its replacement is a leftover, as a log is: it gets no note, and is compared in the background. That comparison now gives way at once to a file that writes wait for. Neighbouring segments cover a stray together.

The server's word still counts for nothing until a stray is compared. So the comparison now follows the hashes in the indexes across runs that were joined or divided, and reads no block for such a stray.

**Cost.** None. A leftover's earlier runs end inside the merged ones, so those blocks are still read, in the background.

**Test.** `TestNoStartAfterAKillInAMergingMoveStopsWrites` and `TestTheObjectOfAnUnfinishedMergingMoveIsComparedByItsIndexes` in `internal/server/store`.

**Found by** an independent tester.
