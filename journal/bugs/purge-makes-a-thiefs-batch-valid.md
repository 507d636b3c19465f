# A purge of the epoch after a crash made a thief's batch valid

Fixed. A rebuild withholds every unmarked batch that purged epochs could have forked. That holds for orders of earlier releases too.
[A purge that was suspended half way](suspended-purge-leaves-a-thiefs-epoch.md) is a bug of its own.

**Found by** a tester who attacked the fixes for rivals with random histories that had cuts and purges. It was then shown on separate programs.

**How it showed.** A host crashes after entry 5, and saves 6 to 10 in epoch 2. A copy of its memory adds its own 6 to 10 to epoch 1, which three liars and one honest server hold.
A rebuild reports a fork. Then the authority purges the life from epoch 2 on. The thief's 6 to 10 became valid, and `--from 6 --to 8` was `intact`.
Only epochs from before the switch to agreement had this, as `TestAPurgeMakesNoOfferOfAThiefsValid` shows.

**Cause.** Only later epochs speak against such a batch (R21), and the rebuild took their absence for silence. The same mistake had three more forms.

- The thief's batch claims a late time, and so ends a window whose entries are purged.
- The host's next checkpoint is kept, but its receipts were sealed in a purged epoch. It then became an insertion, and the thief's batch stood.
- Likewise, the host's checkpoint lost to a thief's rival with a stale receipt.

**Fix.** In a purged life, an unmarked batch is *uncheckable* if its epoch is the last before the purge, if a rival of its checkpoint opens, or if it runs into a checkpoint that opens and has no receipts.
Its entries are exported apart under a `purged` finding, and it ends no window. A suspended order names no epoch, so there the last one that four servers have counts.
The specification, both verifiers and the vectors changed. Evidence gained `contested_from`, which only a thief's rivals bring about.

**Cost.** The unmarked epoch just before a purge is no longer valid, even if no thief touched it. That is a minute at most, and `--apart` has it.
Its twin is above: the same batches are left whether the purge took a flood or the host's next checkpoint. To keep that epoch valid, purge from one epoch later. Marked epochs lose nothing.

**A wrong first attempt** applied the rule to old evidence too, which `TestOldEvidenceGivesTheSameAnswers` forbids. A bundle repeats the rebuild that its investigator signed, so it keeps its verdict.
A forger gains nothing by posing as an earlier release, since he could always leave out one branch of a fork. Rebuild a purged host again to get the new answer.

**What was not chosen.**

| | why not |
|---|---|
| Withhold that epoch only if it has no close. | The thief has the key of the next entry, so he can seal a close. |
| Have the order name the first checkpoint that it drops. | Earlier orders name none, so this rule is needed anyway. The authority is offline, and one more epoch does the same. |
| Have the servers keep that checkpoint. | It is gone from those that have purged, and its receipts may lie many epochs later. |

**Tests.** `TestWithoutAgreementAPurgeDoesNotMakeAThiefsBatchValid`, `TestAThiefsBatchBeforeAPurgeDoesNotEndAWindow`, `TestAPurgeOfTheHostsReceiptsDoesNotMakeAThiefsRivalValid`,
and `TestNoPurgeLetsACopyDisplaceWhatItsHostHasSaved` over random histories. `TestAPurgeWithholdsOnlyTheUnmarkedEpochBeforeIt` bounds the cost.
