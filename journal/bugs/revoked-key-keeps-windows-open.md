# A crashed life that is revoked by its key keeps later windows open

Fixed. A key that an earlier release has revoked still has no version, and `registrar retire` or `revoke host` closes its later windows.

**Found by** a tester of the operator's tools.

**How it showed.** A host crashed, was revoked with `revoke key`, and began a new life. Every later window was `open` for the old life, with all its entries. With `revoke host` it was `intact`. That breaks promise 21, on the safe side.

**Cause.** A life without a sealed end lies before a window only if receipts show that the servers had its revocation by then (R22). A revoked key has no version, so no receipt could show that.

**Fix.** In both verifiers, the key counts as revoked from the version of the cluster file at hand, which is known to list it.

**The second fix.** Each later change of the file moved that version on, and opened the windows before the change again. `revoke key` now also adds an order that stops nothing, and is named after the key.
That gives the key a version with no change of the format.

**Cost.** The verdict's rules in evidence change.

**Tests.** `TestACrashedLifeEndsWhereTheServersHadTheRevocationOfItsKey` in `rebuild`. `TestALaterClusterFileDoesNotOpenAWindowAfterTheRevocationOfAKey` too.
