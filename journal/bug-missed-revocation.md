# Four servers that have missed a revocation still open key shares

Open.

**How it shows.** A site that was down or cut off while a grant was revoked lets that investigator read, even just after its link is back.

**Cause.** A server asks its peers for news only after a start or a pause, and waits three seconds.

**What is left to try.** No fix has been built yet. A server that has been out of touch should ask again first. Whether four that can hear nobody can refuse, while any four must be able to rebuild, is undecided.

**Test.** `TestASiteThatWasCutOffHearsOfARevocationFirst` and `TestASiteThatReturnsAloneOpensNothingForARevokedGrant`. Expected to fail.
