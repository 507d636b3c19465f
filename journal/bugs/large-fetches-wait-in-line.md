# Large fetches of many stolen hosts delay those of other hosts

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Large fetches of many stolen hosts can delay those of other hosts.

**Shown by.** `TestLargeFetchesOfStolenHostsDoNotDelayAnothers`.

**Found by** a review of the known issues.

**How it shows.** On simulated time, eight hosts each have an epoch of twelve of the largest entries, whose shares come slowly. An honest host with such an epoch then takes 25 s to rebuild, where alone it takes 2 ms. Nothing is lost.

**Cause.** An epoch that does not fit into its job's share needs a loan of memory. There are few of those, they are given in the order of asking, and a job keeps its loan while it waits for an answer. In repair, large fetches take turns at the memory too.

**What is left to try.** A job could give its loan back while it awaits only overdue servers, [as repair does](many-thieves-delay-repair.md). That has not been built.

**Test.** `TestLargeFetchesOfStolenHostsDoNotDelayAnothers` in `internal/investigate/gather` is expected to fail. It shows a rebuild, and not repair.

**In detail.** Large fetches from many stolen hosts can delay other hosts' large fetches, in a rebuild and in repair. In repair
each takes its turn at the memory, though [a liar who stalls no longer makes it keep that](many-thieves-delay-repair.md). Nothing is lost. (`TestLargeFetchesOfStolenHostsDoNotDelayAnothers`)
