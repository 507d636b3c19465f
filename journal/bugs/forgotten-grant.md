# A restored authority cannot revoke a forgotten grant by name

Fixed.

**How it showed.** An investigator was granted a second key after the authority's backup. After a restore, `revoke investigator` and `publish`, that key still read.

**Cause.** The cluster file revoked keys, and the restored register lacked that one.

**Fix.** `revoke investigator` puts the name into the cluster file, and a grant to a name that is there is revoked. A join keeps the names of both branches.

**Cost.** The cluster file has a new field, `revoked_holders`. A revoked name cannot be used again. To replace one key of an investigator who stays, there is `revoke key`.

**Tests.** `TestRevokingAnInvestigatorStopsAForgottenGrant` in `test`, and `forgotten-grant.txtar` in `test/operator`.

**Found by** someone whom this entry did not record when it was written.
