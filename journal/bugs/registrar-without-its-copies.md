# A registrar that lacks its copies can sign revoked keys that had not yet written

Open.

**Kind.** Security.

**Effect.** A host that is revoked before its first write can have its old request signed again, by a registrar whose folder `signed` lacks that enrollment. That is so if another machine or an earlier release signed it, or if the folder is read-only or was lost. Delete a host's old request when you revoke it.

**Breaks.** 35.

**Shown by.** `TestARegistrarWithoutItsCopiesSignsNoRevokedKeys` in `test/operator`.

**Found by** a review. It is what remains of [revoked keys that returned](revoked-keys-return-after-a-retirement.md).

**Cause.** No server knows the keys of an unwritten life. After an order that names the host, it takes `reinstall`, or a later life that is retired. After one for the whole fleet, `enroll` is enough.

**What is left to try.** The servers could keep each enrollment as it is signed. No rule can cover what an earlier release has signed, short of refusing all of that release's requests.
