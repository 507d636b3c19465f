# Two paths to one log reordered its lines

Fixed.

**How it showed.** With a linked folder, or a pattern that matched a moving link and its targets, 4 to 12 of 40 rotations had a step back, with no finding.

**Found by** an independent tester.

**Cause.** Whichever follower looked first took the new file, and read it before the other had finished the old one.

**Fix.** The followers record which files their names have led to. A file's first line waits until the others have read the files that had its names before it.

**Option that lost.** Leaving the successor to the last owner. A link's next target is made, and may be taken, before the link moves.

**What failed.** At first a waiting file held up its follower's round. With three rotations a second, two followers each waited for the other's next round, for ever.

**Cost.** That line can wait for a second. Birth times keep the waits from forming a circle, so nothing waits where the file system has none.

**What the first fix missed.** Under load, line 30 once came in the place of line 28. By reading, a file that had only waited in its turn was marked as read, so a third file could pass it.
Besides, a file that was left while still empty did not wait, and the earlier files could come from a listing made during a rotation. All three are mended.

**Test.** `TestTwoPathsToOneLogKeepItsOrder` and `TestAFileThatWaitsDoesNotPassForRead`.
