# Re-keying one server made a relay's backlog worthless

Fixed.

**Found by** an independent tester.

**How it showed.** After the site of four was destroyed, one of its servers got new keys, as the runbook said. The relays' backlogs fell to zero, nothing was stored, and all entries of the outage were lost, although six of their signers still had their keys.

**Cause.** A relay kept four of the seven receipts, and among equals those of the lowest servers, which are the large site. The server passed over a share with a retired signer, and [the relay freed it](relay-frees-what-is-not-stored.md).

**Fix.** A relay keeps all seven, so any three signers can get new keys. The server still checks only four signatures. A runbook gives the order of the steps.
[A fourth re-keying before the backlog is stored](four-new-keys-leave-a-backlog-unproven.md) is a bug of its own.

**Cost.** A replayed share is larger: see [the decision](../backlogs-and-a-lost-site.md).

**Test.** `TestVouchersOutlastTheKeysOfAnyThreeSigners` in `internal/protocol/quorum`, and `TestARelaysBacklogSavesWhatALostSiteHeld` in `emitter`.
