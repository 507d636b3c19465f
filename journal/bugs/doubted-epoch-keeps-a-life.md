# One liar kept a dead host's whole life from being cut

Fixed.

**How it showed.** A host died with a batch unsaved on three honest servers. One liar claimed it too, and dropped all fetches. Servers that had restarted
could never settle the stream, and consented to no cut of it.

**Cause.** Consent to a cut asked that the stream be settled.

**Fix.** The answers of a cut are all for one moment, and the proof of R33 then needs no settled stream.

**Cost.** The servers still count that stream as unsettled, so `status --wait` fails until the liar is replaced or the life is cut. Nothing tells it from a saved batch with a slow holder.

**Test.** `TestOneLiarCannotKeepAWholeLifeFromBeingCut`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
