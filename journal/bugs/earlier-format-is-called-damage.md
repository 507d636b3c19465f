# A spool of format 1 was called damaged, and its credential another's

Fixed.

**Found by** a tester of the operator's tools, and reproduced by a tester who attacked the fix for [upgrades](upgrade-loses-everything.md).

**How it showed.** An emitter of format 1 had left ten entries unsaved. Given that spool, this release called it damaged, and said to move it aside. Given that host's folder,
it said that the credential was not for its keys, and to ask the authority for another.

**Cause.** Neither has a mark of its format. A record that could not be decoded was taken for damage, and such an enrollment for another host's.

**Fix.** A record of the log whose checksum is right, and which cannot be decoded, is of another format. The emitter says to let the release that wrote it save its entries, and leaves the log as it is.
An enrollment that cannot be decoded is called damaged or of format 1, since it has no checksum that would tell which.

**Cost.** None.

**Tests.** `TestARecordOfAnotherFormatIsNotTakenForDamage` in `internal/host/spool`, and `TestACredentialThatCannotBeReadIsNotCalledAnothers` in `internal/identity`.
