# A receipts file settled only the rivals of its own epoch

Fixed.

**How it showed.** A host's memory is copied, and the host runs on. The thief gets a rival of one of its batches onto four servers, or a checkpoint of his own saved by [a stale receipt](stale-receipt-overrules.md).
The investigator has the host's receipts file, which by then names a later epoch. The rebuild reported a fork, or called the saved batches inserted and the thief's entries valid, just as it did without the file.

**Cause.** The file names the last batch that was saved, and was followed back only within that batch's epoch. And in its own epoch it counted for no more than sealed receipts, which a thief can make up with a stale one.

**Fix.** The invariant is that all from which the host's receipts file descends is valid. Where an epoch has rivals, a rebuild follows the checkpoints back from the file, and names the one after that epoch as its heir (R21).
The heir's chain of batches counts as saved. Of several checkpoints with sealed receipts, the one that the file names or descends from wins.

The file may be the thief's, and he can make up where he descends from. So an heir needs sealed receipts, the file only chooses among checkpoints that have those, and the batch that an heir names has to open. None of that is to be had for the past.

**Cost.** A successor in the evidence has one more byte, so an older bundle that has a successor no longer verifies. No honest host's has one. That the file descends from an heir rests on the investigator's signature,
who could as well leave the rival out. A rebuild that is given the file and meets rivals reads all checkpoints up to the file's once, whatever its window, and keeps up to 262,144 hashes.

**Tests.** `TestALaterReceiptsFileSettlesWhatACopyHasSigned`, `TestAReceiptsFileSettlesAForkHundredsOfEpochsBefore`, `TestALaterReceiptsFileSettlesLargeRivals`, `TestAThiefsReceiptsFileDoesNotHelpARivalOfThePast`, and the first half of `TestAStaleReceiptDoesNotOverruleWhatAHostSavesLater`.

**Found by** someone whom this entry did not record when it was written.
