# `status --wait` gave the full margin over saved entries that were lost

Fixed.

**Found by** two independent testers.

**How it showed.** 100 entries were saved on seven servers, and four of those lost their disks. With all ten up again, `status --wait` succeeded with a margin of 3. The rebuild said `damaged`.

**Cause.** Catching up assumes that four peers hold whatever was saved, and takes the rest for never saved. Nothing checked that.

**Fix.** Package `lost` goes through the streams that are not one chain, and reads their newest headers, which say how far the host was saved (R35). If the end of a stream is lacking, it asks the peers that list it for their last header, and checks the host's signature.
A proven hole that outlasts a whole comparison with the peers is lost. The server names it, leaves the margin, fails `/readyz` and raises an alert, until the entries return or the operator accepts the loss.
Nothing is remembered but that acceptance, so a restart finds the same again.

**Not chosen.** Believing three peers' lists would let three liars raise the alarm. Accepting all losses before some time would hide a later loss of old entries.

**What failed.** The first version emptied the operator's list for a moment after each restart, before it had judged the holes again.

**Cost.** A stolen host can raise this alarm, just as it can make its own rebuild `damaged`. `status --wait` takes one pass longer, which rests for 4 s among 40,000 hosts. If no server has a later header, nothing proves a loss but the host's receipts.

**Test.** `TestAHoleThatALaterHeaderProvesSavedCountsUntilItsLossIsAccepted` and `TestALostEndCountsOnceAHolderHasShownItsHeader` in `internal/server`. `TestAHoleThatNothingProvesSavedIsNoLoss` is their control.
