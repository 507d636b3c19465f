# A host whose enrollment ends while it runs never writes again

Fixed.

**How it showed.** After `enroll --until` had passed, the host was refused even with a renewed enrollment, and its spool was never saved. Renewing in good time did not help unless `emit` was restarted.

**Cause.** A checkpoint carries the edition under which it was signed, and servers judged each offer by that one. The emitter read its enrollment only at its start.

**Fix.** A carrier shows the life's newest edition beside a checkpoint that has an older one, and the server goes by that end if the authority has signed it for the same life.
An emitter whose enrollment has an end looks at its credential every second. It presents a renewal from then on, and turns its epoch.
It binds its earlier slots again too. Without that, a host that was renewed in time was still stopped at its first end, if another host spoke for it and the servers had put off a batch until then.

**Cost.** `OfferCheckpoint` has a new field, of one byte when it is empty. A renewal costs the server one more signature check. A host that is renewed only after its end has stopped by then, and goes on at its next start.

**Tests.** `TestAHostWritesAgainOnceItsEnrollmentIsRenewed`, `TestWhatWasSpooledUnderAnEndedEnrollmentIsSavedOnceThatIsRenewed` and `TestARunningHostThatIsRenewedInTimeWritesOnPastItsFirstEnd` in `emitter`,
with `TestARenewalDuringAnOutageThatOutlastsTheEndLosesNothing`. `TestASlotIsBoundAgainOnceAfterARenewal` in `internal/fanout`.
`TestOnlyTheAuthoritysRenewalOfTheSameLifeMovesItsEnd` in `internal/server`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
