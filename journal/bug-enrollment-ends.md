# A host whose enrollment ends while it runs never writes again

Open.

**How it shows.** After `enroll --until` has passed, the host is refused even with a renewed enrollment, and its spool is never saved.

**Cause.** A checkpoint carries the edition under which it was signed, and servers judge each offer by that one.

**What is left to try.** No fix has been built yet. A carrier should show the life's present edition, and `emit` should read it again.

**Test.** `TestAHostWritesAgainOnceItsEnrollmentIsRenewed`. Expected to fail.
