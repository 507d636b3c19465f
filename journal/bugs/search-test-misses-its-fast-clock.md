# A test of `search` under a fast clock failed by chance

Fixed.

**Found by** a run of the test on a loaded machine.

**How it showed.** The search gave all four entries and exited with 0, where the test wants a doubt.

**Cause.** The search ends its window a second before it starts, and the test did not wait. So the window mostly ended before the host began, and the test passed on the verdict `absent`. Under load it could end between the host's start and its first entry, where `intact` is right. A pause before the first entry showed that in both of two runs.

**Fix.** The test waits a second, so that the window ends after the third entry, as its comment says. Its assertions are unchanged.

**Test.** `TestSearchSinceSomeTimeGivesAllThatFollowsAFastClock`.
