# An upload from a disk was not read back

Fixed.

**How it showed.** A segment that moved from one of the disks to the remote store could be replaced by a bad copy, and nothing noticed before the scrub.

**Cause.** The comparison went by the size of the segment's own file. For a segment on a disk, that file has only the indexes.

**Fix.** It goes by the size of the object.

**Test.** `TestAllOfASegmentFromADiskIsReadBack` in `internal/server/store`.
