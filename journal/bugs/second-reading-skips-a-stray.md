# A search's second reading skipped a stray that lay among proven entries

Fixed.

**Found by** an independent tester, who tried to break [an earlier fix](search-skips-what-a-fast-clock-dated-earlier.md).

**How it showed.** A host's clock was an hour ahead, then 22 s ahead, and after a restart right. `search --since` lacked the second entry, which `rebuild --since` gave. It said `open`, with a blind spot. That broke promise 80.

**Cause.** The second reading guessed from an entry's number and time whether the first had given it. The first had withheld this one as a stray, and had given later ones. It was the second guess of that kind to be wrong.

**Fix.** There is no guess any more. A second reading throws away the hits and counts of the first, so they are those of one rebuild, in its order. It reads no more than before.

**Test.** `TestAStrayOfTheChosenEndIsAHitWhereverItLies` in `internal/investigate/search`. The tester's script passes.
