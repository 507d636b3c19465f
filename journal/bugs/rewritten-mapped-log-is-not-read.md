# A mapped log that is rewritten to the same length in a stop is not read again

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** If a mapped log is begun anew with lines of the same length and closed, all in one stop, its new lines are not sealed. There is a `cut` finding.

**Shown by.** No marked test yet.

**Found by** an independent tester.

**Evidence.** It showed twice on the programs. Those of 77ee9e86 do not have it.

**Cause.** By reading, `checkHead` returns early for a padded file since [an earlier fix](mapped-log-is-sealed-twice.md).

**What is left to try.** No fix has been tried.
