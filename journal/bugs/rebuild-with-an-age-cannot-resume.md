# `rebuild --all --since 1d` could not be resumed by the same command

Fixed.

**How it showed.** The repeated command exited with 1, and said that the folder was begun with another range.

**Cause.** The folder's order was compared by its times, and an age gives others at each run.

**Fix.** The order also keeps the window as it was typed. The same words resume with the times of the first run, and the command says so.

**Tests.** `TestARebuildOfAllSinceSomeAgeIsResumedByTheSameCommand`.

**Found by** an independent tester.
