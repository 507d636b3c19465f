# Revoking the wrong key passed for a revocation

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** `revoke key` was given the other key of a host's request. It and `publish` succeeded, and the host went on saving. That breaks promise 35.

**Cause.** Any 64 digits were accepted, since a restored register may lack a key.

**Fix.** A key that the authority does not know needs `--forgotten`, as a name does.

**Cost.** Whoever revokes a forgotten key has to give that flag.

**Test.** `forgotten-grant.txtar` in `test/operator`.
