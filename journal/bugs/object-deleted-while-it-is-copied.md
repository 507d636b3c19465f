# Servers delete an object that is still being copied

Fixed.

**How it showed.** Ten servers started while an object was half copied to each one's new disk. Each removed the file under its writer within 25 s. The copies succeeded, their sources were removed, and a rebuild gave 822 of 5,000 confirmed entries. A copy that has its full length from the start needed no restart for that.

**Cause.** The store mended the segment from the half that it could read. The object was then a stray, and a damaged stray was removed at once if it had been replaced.

**Fix.** A short object [is not mended while anything of it is awaited](short-objects-are-forgotten.md). A stray with any damage, in its indexes or in a block that is wanted, goes only once it has been unchanged for five minutes, replaced or not. A copy of full length that stalls for longer [passes for rot](damaged-blocks-are-forgotten.md).

**Cost.** A damaged object keeps its room, and its disk stays `draining`, for five minutes more.

**Test.** `TestWhatAShortObjectLacksIsAwaitedUntilItsCopyEnds` and `TestACopyThatHasItsFullLengthFromTheStartIsNotRemoved` in `internal/server/store`.

**Found by** an independent tester.
