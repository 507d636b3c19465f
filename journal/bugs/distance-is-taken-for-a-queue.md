# Repair crawls if the fourth slowest peer is far away

Fixed.

**How it showed.** On a made-up link of 400 Mbit/s with a round trip of 600 ms, repair used 3% of it. With three peers that lie or do not answer, one such peer is enough.

**Cause.** [The throttle](../narrow-link.md) took all of a ping's time for a queue. Above 500 ms its limit never left the least, which allows one fetch at a time.

**Fix.** It takes off each peer's quickest ping, up to a second. Only pings that began while repair had asked for nothing count for that, so its own queue cannot pass for distance. Repair then used 95% of that link. The throttle is gone, and its successor is [slow there again](grants-grow-slowly-far-apart.md).

**Cost.** If other traffic has filled a link ever since the server started, up to a second of that queue passes for distance. A peer that is further away than 1.5 s still keeps repair slow.

**Test.** `TestAPeersRestartIsNotTakenForAQueue` in `internal/server/spare`, and `TestSourcesUseWhatALinkHasToSpareWithoutALongQueue` in `internal/flow`.

**Found by** someone whom this entry did not record when it was written.
