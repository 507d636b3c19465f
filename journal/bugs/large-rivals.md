# A copy's large rivals take the host's saved batches out of a rebuild

Fixed.

**How it showed.** A host wrote on after its memory was copied, and saved entries 31 to 230. The copy gave 15 MB of rivals to each of the three servers that the host did not reach, and three liars served them.
Although the receipts file was given, the rebuild said `valid 1-30; fork 31-195; truncated 196-230`. With small rivals it gave all 230.

**Cause.** A rebuild opens only so much of one epoch. The rivals used up that room, the host's later batches counted as spoiled, and the receipts were followed back only through batches that had opened.

**Fix.** The bound is as it was, and three rules are new.

- A sound batch for which there is no room is *shut*. It still competes for its position, and the receipts are followed through it. So the bound cannot decide between rivals.
- If the chain that was saved has a shut batch, the epoch is read once more, and that chain has a bound to itself. The receipts file names it, or else the next checkpoint does.
  Between rival checkpoints, the one with receipts gets that room, wherever they are sealed.
- Without receipts for that epoch it is a fork, as with small rivals. What was shut of a fork is read afterwards, as much at a time as the bound allows, and is exported apart too.
  Before that, a dead host's own batches could be missing from what was exported, since nothing tells its chain from the copy's.

**Cost.** Such an epoch is read twice, and a fork once more if its entries or the evidence are asked for. In evidence a batch has a new value for its lack, and the further readings are records of a new kind, the *remainder*.
An older verifier refuses a bundle that has one. A thief's fork takes its whole size in the evidence and in what is exported apart. Batches that are *inserted*, and so known not to have been saved, are still exported only as far as they fit.

**Tests.** `TestADeadHostsBatchesBesideLargeRivalsAreExportedApart`, `TestACopysLargeRivalsDoNotSpoilWhatTheHostHasSaved` and `TestWhatTheHostHasSavedBesideLargeRivalsIsExportedApart` in `test/attack`, `TestARivalDoesNotWinBecauseTheHostsBatchIsShut`
in `rebuild`, and `TestACheckpointWhoseReceiptsComeLaterGetsItsRoomInASecondReading` in `internal/protocol/proof`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
