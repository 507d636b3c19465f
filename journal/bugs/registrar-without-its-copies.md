# A registrar that lacked its copies could sign revoked keys that had not yet written

Fixed, for revocations.

**Kind.** Security.

**Effect.** A host that was revoked before its first write could have its old request signed again, by a registrar whose folder `signed` lacked that enrollment.

**Breaks.** 35.

**Shown by.** `TestARegistrarWithoutItsCopiesSignsNoRevokedKeys` in `test/operator`.

**Found by** a review. It is what remained of [revoked keys that returned](revoked-keys-return-after-a-retirement.md).

**Cause.** No server knows the keys of an unwritten life, so its old request looked like a new one.

**Fix.** The host knows, so it says so. A request has the version of the last revocation that named its host when the keys were made, and a registrar refuses a request
that is older than the last one. The field is left out for a host that was never revoked, so its request is what it was.

| Option | |
|---|---|
| Demand the version only if the revoked life was unwritten | Nobody can know that: a life that has written may have a successor that was signed and has not. |
| Sign only with a complete folder | A folder cannot know what a lost one had signed, so it would never be complete again. |
| **Always demand it after a revocation** | Chosen. It was rejected before, for the cost below. |

**Cost.** A revoked host needs the current cluster file before it makes its keys. After a revocation of the whole fleet, that holds for every new host.

**What remains.** An order of `stop` is in no cluster file, so only the folder shows which unwritten keys it has ended. Revoke a host whose keys may be stolen.
The field guards against an old request that is submitted again. It is no proof: whoever may submit requests can also make new keys.
