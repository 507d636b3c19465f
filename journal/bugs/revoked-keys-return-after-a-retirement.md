# A registrar signed keys again that were revoked before they had written

Fixed, for a registrar that keeps its folder. [One that does not](registrar-without-its-copies.md) has its own entry.

**Found by** an independent tester.

**How it showed.** A host was revoked before its first write. `registrar reinstall` signed its old request, and so did `registrar enroll` once a later life had written and been retired.
A copy of the revoked keys saved as life 2, and the rebuild was `intact` with its line. That breaks promise 35.

**Cause.** No server knows the keys of an unwritten life, and a registrar remembered nothing. [The earlier fix](unwritten-revoked-host-is-enrolled-again.md) therefore refused the name, and only until another life began.

**Fix.** A registrar keeps each new enrollment in its folder, under `signed`, before it hands that out. It refuses keys whose enrollment has since been revoked or stopped.
The copy goes when the life is given notice, since the servers then know its keys. A copy can only cause a refusal, so an old folder leads to no wrong number.

| Option | |
|---|---|
| A request names the cluster file that it was made under | `keygen` has no such file, and a host's copy may be old. No earlier release's request could be signed after a revocation of the fleet. An order of `stop` is in no cluster file. |
| A request and an order each have a date | An offline authority whose clock is a year ahead would shut new hosts out for a year. |
| The servers keep what was signed | That covers every folder. But it is one more list that servers must store, pass on and bound against a stolen registrar, which was too much for a fix. |
| **The registrar keeps it** | Chosen. It needs no clock, and changes no request and no message. |

**Cost.** Each new enrollment is one small synced file. On four cores of a busy machine, 10,000 in one command took 46 s, against 32 s before, in one run each. A host that was enrolled between the signing of its revocation and the publishing needs new keys, even if it has not installed that enrollment.
If the folder cannot be written, the registrar says so and signs all the same, since earlier releases could run from one that is read-only.

**Tests.** `TestKeysThatWereRevokedUnwrittenAreNeverSignedAgain` and `unwritten-host-stays-out.txtar` in `test/operator`.
