# Saves sag in a long overload of the servers' processors

Open.

**Kind.** Writes can stop.

**Effect.** If servers lack processors for over about 45 s, saves can fall far below what they carry, and the backlog can be slow to shrink afterwards. With under about 3% of a core, a server saves nothing. Hosts keep their entries in their spools meanwhile.

**What to do.** Give the servers their processors back, and upgrade hosts of 42feac1f, which add to an overload sooner.

**Breaks.** 109.

**Shown by.** `TestAnOverloadOfTheProcessorsCostsOnlyItsExcess`, in some schedules, for the time after the overload. The sag within a longer overload has been seen only on real processes.

**Found by** that test, and by runs of real processes beside busy loops.

**Evidence.** [The record of the decision](../finishing-what-is-begun.md) has the figures.

**Cause.** Hosts whose wait has grown by 33 to 66 s call the servers directly (R45), which passes the relays' bound. A small cluster's lists do not stand back, and rewriting that is owed competes with the backlog. The slowest recovery is not traced.
