# A server that is killed in a merge panics at every start

Fixed.

**How it showed.** After a kill between a merge's rename and its last removal, each start panicked, once for each leftover segment of 2 MiB or more.

**Cause.** A start removes those segments before the store has a view of its files. Removing a large file gives way to commits, and
measures their backlog by that view. The tests of crashes use a simulated disk, on which nothing is removed a piece at a time.

**Fix.** A start removes without pauses, since it has no commits to give way to.

**Cost.** None.

**Test.** `TestAStartRemovesLargeSegmentsThatAMergeHasLeft` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
