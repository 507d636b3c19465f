# A Go program could take an exhibit with two readings for proven

Fixed.

**Found by** a review.

**How it showed.** `VerifyExhibit` returned no error for the vector whose batch two keys decrypt, and that commits to neither. At 93b3c97c, no error meant that the lines were proven.

**Cause.** [The fix of that batch](batch-opens-in-two-ways.md) gave the command an exit code, but the function only a count, which an existing program does not read.

**Fix.** The invariant is that no error means proven. The function now returns `ErrUncommitted`, and the lines with it. `verify` gives the same output and exit code as before.

**Cost.** Such a program also gets that error for an honest exhibit of what an earlier release has sealed. Nothing in the file tells the two apart.

**What went wrong.** At first `verify` let that error pass its check, and returned it a few lines later: it wrote no line, and exited with 1. No test ran the command on such an exhibit.
The promise check's scenario `upgrade` found that, once its judge demanded exit code 5 for just the batches of the earlier release.

**Tests.** `TestAnExhibitThatMayHaveASecondReadingIsAnError` in `rebuild`, and `TestAnExhibitOfAnOldEntryGivesItsLineAndIsOpen` in `test/upgrade`.
