# Two paths to one log reordered its lines

Open. Part of it is fixed.

**Effect.** If two followed paths lead to one log, and it is rotated several times in quick succession, a slow emitter can still seal its lines out of order.

**Breaks.** 10.

**Kind.** A verdict can mislead, or say less than it could.

**How it showed.** With a linked folder, or a pattern that matched a moving link and its targets, 4 to 12 of 40 rotations had a step back, with no finding.

**Found by** an independent tester.

**Cause.** Whichever follower looked first took the new file, and read it before the other had finished the old one.

**Fix.** The followers record which files their names have led to. A file's first line waits until the others have read the files that had its names before it.

**Option that lost.** Leaving the successor to the last owner. A link's next target is made, and may be taken, before the link moves.

**What failed.** At first a waiting file held up its follower's round. With three rotations a second, two followers each waited for the other's next round, for ever.

**Cost.** That line can wait for a second. Birth times keep the waits from forming a circle, so nothing waits where the file system has none.

**What is left.** The case `in-quick-succession` failed once on programs that had the race detector, under load: it had all 61 lines, but line 30 came in the place of line 28. That was not traced.

**Shown by.** `TestTwoPathsToOneLogKeepItsOrder`.
