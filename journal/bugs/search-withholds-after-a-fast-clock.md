# A search without an end withheld matches after a clock that was ahead

Fixed.

**How it showed.** In the scenario `clocks` of `make promises`, with seed 93107, at 7b6c912c, four hosts had clocks that were 150 s to two days ahead, for up to 12 s at a time.
A search with only `--since` lacked 495 saved matches, of which 366 had the right time. It said `open`, and named the clock as a blind spot. That broke promise 80.

**Cause.** Such a search chooses an end of its own, so that running hosts can be proven. R23 then withheld what came back before that end, once an entry had passed it.
And what claimed a time of over 90 s from now was not read at all.

**Fix.** The chosen end bounds only the verdict. The reading after it has no end. If the first reading has met strays, the second begins at the window's start again, and [replaces it](second-reading-skips-a-stray.md).
So the hits are those of `rebuild --since`. Only a host with strays is read twice, and it is still `open`.

**Test.** `TestSearchSinceSomeTimeGivesAllThatFollowsAFastClock` in `test`.

**Found by** the promise check.
