# A `.remote` file without its trailer hid the loss of its object

Fixed.

**Found by** a tester of the core.

**How it showed.** On one server the end of a `.remote` file was damaged, the catalogue was lost, and so was the object. The server stayed ready and in the margin, and never repaired those shares. That broke promises 38 and 39.

**Cause.** Without the trailer the indexes are found by search, and the object's length was left at zero. A missing object has that length too, so the comparison with the bucket saw no change. The segment was never mended either.

**Fix.** The length is then taken from the indexes: it is the end of the last block that they name. Such a segment's object counts as whole while it is at least that long, and the segment is mended like any other.

**Cost.** Until it is mended, such a segment tells a longer object in its place from its own only by the checksums of the blocks.

**Test.** `TestASegmentThatHasLostItsDirectoryStillWatchesItsObject` in `internal/server/store`.
