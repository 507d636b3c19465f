# A thief replaces entries that were saved before the theft

Fixed.

**How it showed.** Entry 20 was saved as "root login from 203.0.113.7". A thief took the host, and a rebuild returned entry 20 as "nothing happened", valid.
It took three liars and one server that had missed 17 batches.

**The cause.** A server refused a checkpoint only for a validly signed header that had its numbers, and checked sixteen signatures at most. The thief had repair
bring sixteen badly signed decoys. Every holder then signed his next checkpoint, which overrules the batches whose numbers it takes (R21). The search through
further epochs had a bound too, and 171 checkpoints used that up.

**The fix.** [The ratchet](../ticket-ratchet.md) keeps decoys out of the past. And the search has no bound left: whatever is held of the epoch before stands in a checkpoint's way,
signed or not, and no epoch is searched beyond the nearest on each side. Either change is enough for the tests. [The protocol](../../docs/protocol/arguments.md#why-a-thief-cannot-reach-the-past) has the argument.

One thing did rest on the far search. A cut at a thief's far epoch, which numbers its entries from 1 again, would have made those entries valid once the true ones had expired.
A server's walk passes over all earlier epochs anyway, so it now consents to no checkpoint that starts at a number which one of them has used.
The walk skips through whole stretches, so a checkpoint whose numbers go back now begins a new one.

**What it cost.** R9 is narrower: a thief can get receipts for a far epoch that takes old numbers, and a rebuild calls it an insertion. An unsigned batch now blocks the next checkpoint
on the servers that hold it, and their consent to cuts within its numbers. Whoever has one server's unwrap key can do that to that server.

**Tests.** `TestRepairedDecoysDoNotLetAThiefReplaceSavedEntries`, `TestDecoysDoNotLetACheckpointTakeTheNumbersOfSavedEntries`, `TestEightEpochsDoNotHideSavedNumbers`,
`TestNoServerSignsForACheckpointThatTakesNumbersFromBelowTheCut` and `TestNumbersNeverGoBackInAWholeStretch`. `TestAnUnsignedBatchInAnOldEpochBlocksNoHonestHost` guards against a rule that is too strict.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
