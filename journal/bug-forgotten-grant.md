# A restored authority cannot revoke a forgotten grant by name

Open.

**How it shows.** An investigator is granted a second key after the authority's backup. After a restore, `revoke investigator` and `publish`, that key still reads.

**Cause.** The cluster file revokes keys, and the restored register lacks that one.

**What is left to try.** No fix has been built yet. Put the revoked name into the cluster file, and never grant to that name again.

**Test.** `TestRevokingAnInvestigatorStopsAForgottenGrant`. Expected to fail.
