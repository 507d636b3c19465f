# A repeated `rebuild --all` said that a host with entries did not exist

Fixed.

**Found by** an independent tester.

**How it showed.** A retired host ran again in an outage, and saved its entries after a first run over the fleet. The repeated command still called it `absent`, and exited with 0. That breaks promises 28 and 122.

**Cause.** A resumed run kept reports that say `absent` or `retired`, although any later epoch refutes a notice of retirement. `search` already knew that.

**Fix.** Such hosts are rebuilt again.

**Cost.** One more question for each of them.

**Test.** `repeated-rebuilds.txtar` in `test/operator`.
