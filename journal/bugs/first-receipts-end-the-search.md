# A thief could end the search for the host's receipts

Fixed.

**How it showed.** A thief has seven receipts for a rival of the host's checkpoint, of which [one is stale](stale-receipt-overrules.md). The host has sealed its own, so this is a fork.
But a rebuild returned the thief's entries as valid, and called the host's inserted, in four cases:

- The host had sealed its receipts some epochs later, as after an outage.
- The thief had put eight false sets before them, in a batch of the host's own branch.
- He had filled the epoch with large rivals, so that the batch which carries them was left shut.
- He had sealed more false sets than a rebuild keeps, and used up its four fresh starts with earlier forks.

**Cause.** The rebuild stopped looking once any checkpoint of the epoch had receipts, or a bound was reached, and took that for the answer that the host had sealed none.

**Fix.** It looks for those of every checkpoint that opens, in its own epoch, and further on if a later one follows it. A host seals them in its own chain, so the others can have none.
It checks every set that names such a checkpoint, reads shut batches again for their notes, and starts afresh as often as it must. A second reading of an epoch keeps all the receipts of the first. The evidence has them as borrowed ones, so no format changed.

**Cost.** A window in which a thief has two unsaved epochs in a row, each on four servers, is read on to the end of the life. His false sets cost signature checks in proportion to their bytes,
and his swollen epochs are read several times. If he seals over 16,384 sets, the rest of the life is read again for each of his forks, so he can make the part after the theft very slow to rebuild.

**Tests.** `TestAThiefsReceiptsDoNotEndTheSearchForTheHosts`, `TestFalseReceiptsDoNotCrowdOutTheHosts`, `TestLargeRivalsDoNotHideTheHostsReceipts` and `TestEarlierForksDoNotUseUpTheSearchForReceipts`, in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
