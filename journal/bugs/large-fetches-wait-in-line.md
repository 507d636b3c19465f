# Large fetches of many stolen hosts delay those of other hosts

Fixed.

**Found by** a review of the known issues.

**How it shows.** On simulated time, eight hosts each have an epoch of twelve of the largest entries, whose shares come slowly. An honest host with such an epoch then takes 25 s to rebuild, where alone it takes 2 ms. Nothing is lost.

**Cause.** An epoch that does not fit into its job's share needs a loan of memory. There are few of those, they are given in the order of asking, and a job keeps its loan while it waits for an answer. In repair, large fetches take turns at the memory too.

**Fix.** While others wait, a job's first turns with a loan last for 2 s. One that overruns its turn begins again, with all the time that it needs, but such jobs borrow one after another.
So a host waits for one slow job at most, and for 2 s of each slow host that is ahead of it and has not been found out yet.
Repair needed no change, since a fetch that awaits only liars [gives up its place](many-thieves-delay-repair.md), and large epochs come in pieces.

**Cost.** On a link so slow that every job overruns its turn, each job that needs a loan wastes 2 s of one loan.

**Test.** `TestLargeFetchesOfStolenHostsDoNotDelayAnothers` in `internal/investigate/gather`.
