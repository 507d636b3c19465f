# A rival of the batch in the host's receipts file cleared the way for a thief's epoch

Fixed.

**Found by** a tester who attacked [the fix for a fork at higher numbers](fork-at-higher-numbers-cleared-the-way.md) with random histories. That fix did not cause it: it is a case that [an earlier one](unopened-batch-clears-the-way.md) left out. It was shown on scripted hosts, with the real prover and evidence, and not on running servers.

**How it showed.** The investigator has a receipts file of the host's own, from an epoch after which the host has saved more. The batch that it names is on four honest servers, and one of them is away. One liar shows a thief's longer rival of that batch.
The host's next epoch was called an insertion, and a later epoch of the thief's was valid at its numbers. The verdict was `damaged`. It took no crash and no stale receipt.

**Cause.** A batch that does not open reserves no numbers against a saved checkpoint of the next epoch, unless the receipts file stands for it. But the fold asked only whether the file stands for some batch at that index. So the thief's rival reserved its numbers too.

**Fix.** A rival of that batch reserves them only while it is awaited, and the next epoch is then withheld, and no insertion. The specification and both verifiers changed. No format did.

**Cost.** None. A saved batch either opens or is awaited.

**Test.** `TestARivalOfTheBatchInTheReceiptsFileDoesNotClearTheWayForAThiefsEpoch` in `rebuild`.
