# A purge that was suspended half way can leave a thief's epoch valid

Open, for unmarked epochs only.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a hold suspends a purge that only some servers had carried out, three liars can have a thief's epochs from before the switch to agreement returned in the place of purged ones. The verdict is `damaged`.

**Breaks.** 16.

**Shown by.** `TestWithoutAgreementASuspendedPurgeLeavesAThiefsEpochUncontested`.

**Found by** a review of [the fix for other purges](purge-makes-a-thiefs-batch-valid.md). It was shown on scripted hosts only.

**Cause.** Six honest servers have dropped the host's epochs. The seventh never had those, and has kept the thief's rivals, which the liars serve too. A suspended order no longer names its epoch, so a rebuild cannot tell from where on rivals may be gone.

**What is done.** The last epoch that four servers have is withheld, which covers a purge that all honest servers had carried out. No window of such a life's unmarked epochs is `intact`.

**What is left to try.** A suspended order could keep its epoch, which changes the cluster file and does nothing for earlier orders. To withhold every unmarked epoch of the life would be sound. It was not built, since a legal hold would then take away the proof of what it is meant to keep.
