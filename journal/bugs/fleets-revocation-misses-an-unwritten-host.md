# After `revoke host '*'`, a registrar signs the keys of a host that had not yet written

Open.

**Kind.** Security.

**Effect.** If a registrar's host had never written when `revoke host '*'` was published, `registrar enroll` signs its old request again. Delete the old requests after such an order.

**Breaks.** 35.

**Shown by.** `TestOrdersThatMatchNoLife` in `test/operator`.

**Found by** a review of [the fix for orders that name their host](unwritten-revoked-host-is-enrolled-again.md).

**Cause.** A registrar remembers nothing, and no server has heard of such a host.

**The two histories.** In one, a request is signed, the fleet is revoked, and the request comes again. In the other it comes for the first time after the revocation.
The request, the cluster file and the servers' answers are the same. To refuse the first is to refuse every new name for ever, since the order stays in the file.

**What is left to try.** Only memory tells them apart: the registrar would have to tell the servers of each enrollment as it signs it.
