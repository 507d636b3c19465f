# A hold after a purge makes all ten servers report saved entries as lost

Fixed.

**Found by** an independent tester.

**How it showed.** A flood was purged, and an ordinary hold later covered its host. With no fault at all, every server listed the purged range as lost and failed `/readyz`, and `status` said AT RISK. The release changed nothing. That breaks promises 39 and 42.

**Cause.** A purge frees large blocks at once and leaves small ones. The hold takes the epoch out of the order, so the small ones came back behind a hole. The search for losses compared the hole with that missing epoch. [The earlier fix](new-disk-calls-purged-entries-lost.md) covered only quiet holds, and repair had its own, right, copy of the rule.

**Fix.** `Purge.MayHaveErased` states the rule once: a suspended order may have erased any epoch of its life. Our first test still failed, since a server kept its judgement of a hole until the stream changed. It now judges again under each new cluster file.

A purge that was ordered again after the release, from a later epoch, had the same effect, and left a rebuild without a reason for the hole. The authority already refused a later epoch for an order in force. It now notes each order's epoch in `holds.json` before a hold or a join can suspend it, and refuses that too.

A flag beside the epoch would have kept more knowledge, but changes the cluster file, which every host and both verifiers read.

**Cost.** While a purge is suspended, only a rebuild shows a true loss in that life. An authority has no note of a purge that an earlier release has suspended, or that it has forgotten in a restore.

**Tests.** `TestNothingIsLostThatAPurgeMayHaveErasedBeforeAHoldSuspendedIt` in `internal/server`, and `TestAPurgeThatWasSuspendedCannotComeBackFromALaterEpoch` in `internal/authority`.
