# `expire sign` overwrote a stop that was not yet published

Fixed.

**Found by** an independent tester.

**How it showed.** With the same `--out` for both commands, the order was lost, and the stolen host went on saving. That breaks promise 118.

**Cause.** Only `stop` looked at the file that it replaced.

**Fix.** `expire sign` and `expire ask` refuse a file of `stop`.

**Cost.** None.

**Test.** `registrar.txtar` in `test/operator`.
