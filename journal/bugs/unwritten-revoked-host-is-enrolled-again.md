# Routine enrollment let revoked keys back in, if their host had not yet written

Fixed, until the name is reinstalled. [What follows that](revoked-keys-return-after-a-retirement.md) has its own entry.

**Found by** an independent tester.

**How it showed.** A registrar's host was revoked by name before its first write. `registrar enroll` signed its old request again, and the revoked keys saved. After `revoke --life` or `stop`, they got the next number. That breaks promise 35.

**Cause.** The registrar looked for orders only against the last life that had begun.

**Fix.** `enroll` also refuses a name that is revoked and has no life, and one whose next number comes after an unwritten life that an order names. It takes `reinstall` then.
An order for every host names none, and is [another matter](fleets-revocation-misses-an-unwritten-host.md).

**Cost.** A name that was revoked by a slip needs `reinstall` for its first life.

**Test.** `unwritten-host-stays-out.txtar` in `test/operator`.
