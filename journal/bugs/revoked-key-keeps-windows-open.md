# A crashed life that is revoked by its key keeps later windows open

Open. It is fixed for the windows after the last change of the cluster file.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A crashed life that was revoked by its key keeps `open` the windows before the last change of the cluster file.

**Breaks.** 21.

**Shown by.** `TestALaterClusterFileDoesNotOpenAWindowAfterTheRevocationOfAKey`.

**Found by** a tester of the operator's tools.

**How it showed.** A host crashed, was revoked with `revoke key`, and began a new life. Every later window was `open` for the old life, with all its entries. With `revoke host` it was `intact`. That breaks promise 21, on the safe side.

**Cause.** A life without a sealed end lies before a window only if receipts show that the servers had its revocation by then (R22). A revoked key has no version, so no receipt could show that.

**Fix.** In both verifiers, the key counts as revoked from the version of the cluster file at hand, which is known to list it.

**What is open.** Each later change of the file moves that version on, and the windows before the change are `open` again. The file does not say since when it has listed a key, and the servers keep no earlier files.
A version beside each key would mend that, but changes the format of the cluster file, and was not built. Use `revoke host` while the file has room for it.

**Cost.** The verdict's rules in evidence change.

**Tests.** `TestACrashedLifeEndsWhereTheServersHadTheRevocationOfItsKey` in `rebuild`. `TestALaterClusterFileDoesNotOpenAWindowAfterTheRevocationOfAKey` is expected to fail.
