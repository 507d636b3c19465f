# The packaged emitter exited on a damaged enrollment, and did not wait

Fixed.

**Found by** an independent tester.

**How it showed.** One bit of `credential.pem` was wrong. The packaged emitter exited at each start, where promise 124 says that it waits for its enrollment.

**Cause.** An enrollment that parses and does not verify was not among the emitter's reasons to wait. Nor was one of a registrar that the cluster file does not list yet.

**Fix.** Both are now. Neither ends the life, since [`setup host`](setup-cannot-mend-an-enrollment.md) or a newer cluster file mends it with the same keys.

**Cost.** None.

**Test.** `damaged_enrollment.txtar` in `test/operator`.
