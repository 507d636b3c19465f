# A request without a key can be stored twice with no finding

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A request without an `Idempotency-Key` that is repeated during a pause of the emitter, or by a client that closes its sending side, can be stored again with no finding.

**Shown by.** No test yet.

**Cause.** Such a client seems to have left at once, [like one that wants no answer](../repeated-requests.md). The note of a possible copy is sealed only if a later try is confirmed.
So it is missed if the live try is handled first, or if no try is confirmed, as none is whose client has closed its sending side.

**What could be tried.** Let a request wait for its save although its client has closed that side, and remember a confirmed one for long enough to note a straggler.

**Found by** an independent tester.
