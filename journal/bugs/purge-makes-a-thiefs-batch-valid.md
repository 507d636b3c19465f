# A purge of the epoch after a crash makes a thief's batch valid

Open, for unmarked epochs only. Servers now agree before they store (R9). No honest server stores his batch, so it does not open after the purge either. `TestAPurgeMakesNoOfferOfAThiefsValid` makes the attack by offers to real servers, and fails without agreement.

**Kind.** Saved entries can be lost.

**Effect.** In epochs from before the switch to agreement, a purge of the epoch after a crash makes a thief's batch valid in the place of saved entries, and a range inside it is `intact`. Keep evidence before a purge, and purge from a later epoch than any fork.

**Breaks.** 31.

**Shown by.** `TestWithoutAgreementAPurgeLeavesAThiefsBatchUncontested`.

This page once said that the bug was fixed, and its tests took the outcome for right. The rest of it is about unmarked epochs, and has the tests' earlier names.

**In detail.** If such a thief adds to an epoch that ended in a crash, and the authority purges the life from the next epoch on, his batch becomes valid at numbers that the host had saved, even with the host's receipts file. The whole stream is `damaged`, but a window inside that batch can be `intact`. Rebuild with `--evidence` before a purge, and purge from a later epoch than any that has a fork.

**Found by** a tester who attacked the fixes for rivals with random histories that had cuts and purges. Those fixes did not cause it. It was then shown on separate programs.

**How it shows.** A host crashes after entry 5, and saves 6 to 10 in epoch 2. A copy of its memory adds its own 6 to 10 to epoch 1, which three liars and one honest server hold.
A rebuild reports a fork, and with the host's receipts file it returns the host's entries. Then the authority purges the life from epoch 2 on.
Now the thief's 6 to 10 are valid, with that file too, and the purge is said to begin at 11. The whole stream is `damaged`.
But `--from 6 --to 8` is `intact` and has no finding, although its last line names the purge. What was saved before the theft is not affected.

On scripted hosts, a purge also took away the help that the host's file gives [while the epoch after a crash is awaited](rival-valid-while-the-epoch-after-a-crash-is-awaited.md), if the file names a purged epoch.

**Cause.** Only the host's next checkpoint speaks against such a batch (R21). The servers drop it, and a rebuild uses nothing from a purged epoch, not even a receipts file. An order names an epoch, and no number.

**Why it is open.** It was found after the last change of code, and no fix was built. Without the file, the servers' answers are the same as if the host had saved that batch before it crashed.
A fix could have the order name the first checkpoint that it drops, which changes a format. Or it could withhold the last epoch before a purge if that has no close, which costs honest hosts their entries.

**What to do.** Rebuild with `--evidence` before a purge. If that shows a fork or an insertion, purge only from a later epoch: while the host's next epoch is kept, the fork stands.

**Test.** `TestAPurgeDoesNotMakeAThiefsBatchValid` in `rebuild` is expected to fail.
