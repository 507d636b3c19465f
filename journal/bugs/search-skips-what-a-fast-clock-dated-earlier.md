# A search without an end skipped matches after a clock that was ahead twice

Fixed.

**Found by** the promise check, in the scenario `clocks` with the seed 970413. Release 93b3c97c has it too.

**How it showed.** A running host's clock was ahead once before the window, and once inside it. `search --since` lacked the matches of the first jump, which `rebuild --since` gave. It said `open`, but no blind spot named them.

**Cause.** [The second reading](search-withholds-after-a-fast-clock.md) passed over every number up to the last that the first had given. But the first had left out those that claim a time after its end.

**Fix.** The second reading now [replaces the first](second-reading-skips-a-stray.md). We had first let it pass over an entry if its number was that low and it claimed no time after that end, which was not enough.

**Test.** `TestSearchSinceSomeTimeGivesWhatAFastClockHasDatedBeforeThat` in `test`. Two earlier drafts passed without the fix: the first jump has to be in an earlier run, and the host has to write on after the second.
