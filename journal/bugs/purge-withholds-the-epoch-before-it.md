# A purge withholds the unmarked epoch before it

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If the last epoch that a purge leaves is from before the switch to agreement, its entries come only with `--apart`, even if no thief touched them. Release 93b3c97c gave them as valid. Purge from one epoch later.

**Breaks.** 31, 68.

**Shown by.** `TestWithoutAgreementAPurgeLeavesTheEpochBeforeItValid`.

**Found by** two independent testers, who checked the change to the upgrade's test. That now expects the entries of e74b3cf8's purged host apart.

**Cause.** It is the price of [keeping a thief's batch from being valid](purge-makes-a-thiefs-batch-valid.md). The same batches are left whether the purge took a flood, or the checkpoint that spoke against a thief.
The fix stays, since a false entry that is proven is worse than a true one that is not.

**What is left to try.** A new order could name the first checkpoint that it drops, and so vouch for the epoch before. Nothing can for the orders that are signed.
