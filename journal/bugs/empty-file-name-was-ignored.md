# An empty `--evidence` or `--receipts` was ignored

Fixed.

**Found by** an independent tester.

**How it showed.** With an unset variable in a script, a rebuild kept no evidence or checked no receipts, and exited with 0.

**Cause.** An empty name stood for a flag that was not given.

**Fix.** It is refused, with exit code 2.

**Cost.** None.

**Test.** `repeated-rebuilds.txtar` in `test/operator`.
