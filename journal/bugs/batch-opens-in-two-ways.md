# A thief can make a batch that opens in two ways in an exhibit

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A thief with a host's keys can craft a batch that opens in two ways, so that an exhibit shows another line than a rebuild does. It concerns only batches that he has sealed.

**Breaks.** 85.

**Shown by.** `TestAThiefsBatchOpensInOnlyOneWay`.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs. Its second reading is random bytes. Nobody has crafted two readings that both make sense.

**Cause.** An exhibit gives the batch's key, and AES-GCM does not commit to its key. We had [accepted that](../exhibits.md), since a commitment in the plaintext would not help.

**What is left to try.** Put a hash of the batch's key into the signed header, under a new mark in the checkpoint, so that a new batch cannot pose as an old one. That changes a format. No fix has been tried.
