# Three liars and one wrong clock dated a repaired epoch in the future

Fixed.

**How it showed.** Four servers said that it was 100 days later. They held an epoch, and so did three others. A server with a right clock
repaired it, dated it 100 days ahead, and gave no key share of it under a grant of today. With the liars silent, three key shares were left.

**Cause.** The fourth earliest of those seven dates is a late one. Since [the fix for clocks that are behind](wrong-clock-ages-records.md), repair believed
a date up to the fourth latest of its peers' clocks, which was a late one too.

**Fix.** Repair goes by the fifth latest clock, as live writes do.

**Cost.** A server whose own clock is behind needs five peers with a right one, and not four.

**What remains.** [Four true clocks do not correct a server that is behind](few-true-clocks-misdate-records.md).

**Test.** `TestFourClocksThatAreAheadDoNotSetTheDateOfWhatIsRepaired`.

**Found by** someone whom this entry did not record when it was written.
