# A grant that covers an indexer can test words on all hosts of its index

Open.

**Kind.** Security.

**Effect.** Whoever has an index's files, and a grant that covers its indexer, can learn which hours of any host in it have a given word, also of hosts outside that grant. No server logs that. He gets no entry.

**What to do.** Run one indexer for each group of hosts that you grant separately, and give it a name that only that group's grants match.

**Breaks.** 34.

**Shown by.** `TestAnIndexTellsAGrantNothingOfOtherHosts`.

**Found by** a review. The guide had it only as a warning.

**Cause.** A ticket has the key of a file of up to 256 hosts, and is an entry of the indexer like any other.

**What is left to try.** None of these was built, and the figures are arithmetic.

| Option | Why not yet |
|---|---|
| `search` refuses an index that has hosts outside the grant | It does not look at those hosts now. The holder of the key can use a program of his own. |
| The authority refuses such a grant | It cannot tell an indexer from a host, or know what that indexes. The enrollment would have to name the hosts, the indexer would have to keep to them, and servers would have to check older grants against them. That changes a signed format, and is the most likely fix. |
| Each cell's keys depend on a secret from its own host's stream | A search must then fetch an epoch for each host and day: for 40,000 hosts and 90 days, 3 core-hours beside today's 2.1. Each word also needs a look-up for each cell, and not for each file of 256. An expiry or a purge of that epoch loses the day's cells. |
