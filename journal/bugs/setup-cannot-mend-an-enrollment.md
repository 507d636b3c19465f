# `setup host` could not mend a damaged enrollment

Fixed.

**Found by** an independent tester.

**How it showed.** One bit of `credential.pem` was wrong. `setup host` failed even when it was given the right enrollment, and blamed the cluster file. That breaks promise 124.

**Cause.** The damaged enrollment still parsed, and the right one was taken for its rival. The request that was printed came from the damaged one too.

**Fix.** In `setup host` and `install`, an enrollment that verifies replaces one that does not, if the two share their body or their signature. That shows it to be the same enrollment, so no rival can come in that way. Without one, `setup host` prints the stored request and exits with 75.

**Cost.** None.

**Test.** `setup-cannot-save.txtar` in `test/operator`.
