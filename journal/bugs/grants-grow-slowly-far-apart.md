# Repair is slow between sites that are very far apart

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** At a round trip of 600 ms, repair takes over 20 s to reach what its link has to spare.

**What to do.** Allow for that in `status --wait`.

**Shown by.** `TestALinkBySatelliteIsSoonUsed`.

**Evidence.** Only that test shows it. No run of the programs is on record.

**How it shows.** What the link allows in 5 s took 43 s or more. [The earlier throttle](distance-is-taken-for-a-queue.md) used 95% of such a link, so [the grants](../spare-link.md) that replaced it are a step back here.

We traced one run of 42 s with whole servers. The first piece came after 12 s, and the grants then grew by a third in a second for 12 s more. They overshot, with a queue of 490 ms.
From then on repair used three fifths of what was to spare, or more. So a long repair loses little. The pacer has no part in this.

**Found by** an attack on the grants.
