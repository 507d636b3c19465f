# `setup host` called a host enrolled that could never save

Fixed.

**Found by** an independent tester.

**How it showed.** A host was enrolled, and its registrar was revoked before it first wrote. Each repeat of the enrolling steps exited with 0. The emitter accepted entries, and the servers put it off for ever. That breaks promises 115 and 124.

**Cause.** `setup host` checked only the enrollment's signature and revocation. Whether a life has begun, and under whose keys, is known only to the servers.

**Fix.** Until a host has receipts, `setup host` asks the servers before it installs anything. It fails if four refuse the host or hold its number under other keys. It also fails, and advises `--new-keys`, if the registrar is no longer in force and fewer than four have the life.
We did not let it take a second enrollment for the same keys. The packaged emitter seals a checkpoint as soon as it has the first, and one under the second would be its rival.

**Cost.** A host that cannot reach seven servers waits up to 3 s, and is told that its number was not checked. A registrar's life counts towards its daily rate from its setup on.

**Test.** `setup-cannot-save.txtar` in `test/operator`.
