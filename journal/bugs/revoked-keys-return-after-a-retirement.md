# A registrar can sign keys again that were revoked before they had written

Open.

**Kind.** Security.

**Effect.** If a host was revoked before its first write, `registrar reinstall` signs its old request. So does `registrar enroll`, once a later life of that name has written and been retired. Delete a host's old request when you revoke it.

**Breaks.** 35.

**Shown by.** `TestKeysThatWereRevokedUnwrittenAreNeverSignedAgain` in `test/operator`.

**Found by** an independent tester. A copy of the revoked keys saved as life 2, and the rebuild was `intact` with its line. The test takes the shorter way, by `reinstall`.

**Cause.** No server knows the keys of an unwritten life. [The earlier fix](unwritten-revoked-host-is-enrolled-again.md) therefore refuses the name, and only until another life begins.

**What is left to try.** There was no time for an attempt. `enroll` could refuse such a name for ever, but that leaves `reinstall`. To cover both, the registrar would have to tell the servers of each enrollment as it signs it, as for [the fleet's revocation](fleets-revocation-misses-an-unwritten-host.md).
