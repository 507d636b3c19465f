# Repair is slow between sites that are very far apart

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** At a round trip of 600 ms, repair uses about a tenth of what its link has to spare, or less.

**Shown by.** A variant of `TestRepairFillsWhatLinksHaveToSpareAndNoMore`. It has no marked test yet.

**How it shows.** What the link allows in 5 s took 43 s or more. [The earlier throttle](distance-is-taken-for-a-queue.md) used 95% of such a link, so [the grants](../spare-link.md) that replaced it are a step back here.

**Found by** an attack on the grants.
