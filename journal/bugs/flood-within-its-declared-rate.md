# A flood within its declared rate can fill a host's buffer

Open.

**Kind.** Writes can stop.

**Effect.** In a long outage, or on a link that is slower than an input's declared rate, a flood of that input can fill the host's buffer, and the other inputs wait behind it.

**What to do.** Declare a lower rate with `--input-rate`.

**Breaks.** 14.

**Shown by.** `TestAFloodIsHeldBackOnALinkBelowItsDeclaredRate`.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs. It is what declared rates have left of floods [in an outage](flood-in-an-outage.md), [after a start](flood-after-a-start-in-an-outage.md) and [on a narrow link](flood-on-a-narrow-link.md).

**Cause.** A stream is saved in order, and each input may bring [its declared rate](../declared-rate.md) whatever is saved.

**What is left to try.** Save each input in a stream of its own. A fixed share of the buffer was rejected, since an honest, busy input would lose datagrams while most of the buffer is free.
