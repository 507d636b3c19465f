# A restored authority revoked the wrong key of a stolen registrar

Fixed.

**Found by** an independent tester.

**How it showed.** A registrar got new keys after the authority's backup. The restored authority revoked it by name, `join` and `publish` succeeded, and the stolen registrar enrolled a false host. That breaks promises 116 and 120.

**Cause.** The name was looked up in the forgetful cluster file. Relays had the same fault. The result was the very file that had once revoked the old key, so the join had nothing to show.

**Fix.** A restored authority revokes no registrar and no relay before it has joined. In case it could not notice the restore, `join` names each one in force whose key it had forgotten.

**Cost.** Such a revocation waits for the join. If files were missed, the servers would have refused it until then in any case.

**Test.** `TestARestoredAuthorityRevokesNoRegistrarByAKeyThatItRemembers` in `internal/authority`, and `joined-registrars.txtar` in `test/operator`.
