# Repair drowns a narrow link in its own queue

Fixed.

**How it showed.** A server came back from 30 s away behind 10.4 Mbit/s, of which live writes took five eighths. At first it never got level. With [the throttle](../narrow-link.md) it did, after 143 s,
but took in 187 MB, which is 3.5 times what a server that stayed did.

**Cause.** The throttle began at its upper limit, and fell only once pings were slow. By then the flood was on the link. Live writes queued behind it, and were repaired too, at four shares for one.

**Fix.** The limit begins at its least, and grows only while it holds fetches back. Until a queue makes it fall, each fetch that ends adds its own bytes.
The same run was then level after 106 s, with 140 MB, or 2.6 times. Each figure is of one run of `scripts/narrow-link`, with 40 hosts and 8,000 entries a second.

**Cost.** On a wide link repair needs about eight round trips to reach its full rate. One fetch is still always allowed, so [the largest batches](large-batch-on-a-narrow-link.md) on a much narrower link can make the server lose touch with its peers.

**Test.** `TestSourcesUseWhatALinkHasToSpareWithoutALongQueue` in `internal/flow`.

**Found by** someone whom this entry did not record when it was written.
