# The advised renewal of a grant made `tail --once` fail for good

Fixed.

**Found by** an independent tester.

**How it showed.** With a grant that began just before the cursor, a host that had stopped earlier was `unavailable` from its entry 1, and each run exited with 3. A purge likewise gave 4 at every run, with no output. Either hid true outages from a timer.

**Cause.** A reading begins with the mark's epoch, which the new grant did not open. So the fold never reached the mark. A purge lies beyond the mark for ever, and counted each time.

**Fix.** If four servers say that the grant bars the mark's epoch, the fold takes its place from the mark's signed header, unless that has a rival. Earlier epochs are passed likewise, since a purge may have taken the mark's. No finding begins before the mark. A purge counts only in the run that writes it.

**Cost.** None.

**Test.** `TestARenewedGrantCostsATailOnlyWhatItHadNotTold`, `TestARenewedGrantMissesNothingOfAPurgedLife` and `TestAPurgeThatWasToldHidesNoOutage`.

**Wrong guesses.** A review proposed dropping the findings that lie before the mark. By reading, the host's next start would then still have given `unavailable`, in the place of its `stopped` finding.
