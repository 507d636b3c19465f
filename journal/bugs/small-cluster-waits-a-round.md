# Behind useless relays, a small cluster's hosts resume half a minute after an outage

Open.

**Kind.** Writes can stop.

**Effect.** If no relay reaches the servers, and a host's first direct call meets an outage, the host calls again only after 30 s. Its entries wait in the spool.

**Breaks.** 41.

**Shown by.** The scenario `deaf-relays` of `make promises`. It has no marked test yet.

**How it shows.** In three runs with two relays, the last host saved again 28.2, 28.6 and 31.5 s after the quorum was back. The check allows 30 s, and so failed with seed 95229, at e34ad817. R45 allows two rounds.

**Cause.** Since cefa06f7 a round lasts at least 30 s, where it was 9 s with two relays.

**Found by** the promise check.
