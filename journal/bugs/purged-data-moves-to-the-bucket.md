# Purged data stays in the bucket if its segment moves during or after the purge

Fixed.

**How it showed.** All 3.2 MB of a purged life were still in the bucket after two minutes. Only a restart freed them.

**Cause.** A move copies every byte, but one to the bucket marked the new segment as needing no more work for the purges in force. A segment whose object was missing was marked so too.

**Fix.** No move sets that mark, and an object that comes back loses it.

**Cost.** A segment that is mostly purged is uploaded once before it is rewritten.

**Test.** `TestASegmentThatMovesAfterAPurgeIsFreedInTheBucket` in `internal/server/store`.

**Found by** an independent tester.
