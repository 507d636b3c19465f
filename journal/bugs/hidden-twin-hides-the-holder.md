# A twin's purge that only hides keeps hiding the holder

Fixed.

**How it showed.** The cluster file had an order against a twin. A server started while the segment with the holder's checkpoint was damaged, and then got that file back. It went on hiding the holder's life, until a restart or until it had heard all nine peers. With seven such servers a rebuild said `purged` and `damaged`, while `status` confirmed them all. Nothing was erased.

**Cause.** A start that finds no checkpoint hides what any order covers. Only the work that was about to erase looked at later checkpoints, and only above the epoch from which it might erase. While a purge only hides, there is no such epoch.

**Fix.** The store looks at every checkpoint that a purge hides, whether or not it may erase it: when it takes records back, when it rewrites a file, and once in each segment for each set of orders.

The tester's patch did the first two. A test of the other ways in which a checkpoint can come after the start then failed twice more: for a segment that is put back into a gap, and for one that the disk reads at last.

**Cost.** The indexes of a hidden stream are read once more.

**A wrong guess.** The first form of the test passed without any fix. Its store had no file of erased purges, so the start took the purge for one that may erase.

**Test.** `TestAPurgeThatOnlyHidesSparesAHolderWhoseCheckpointComesAfterTheStart` in `internal/server/store`.

**Found by** an independent tester.
