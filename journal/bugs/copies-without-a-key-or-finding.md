# A request without a key can be stored twice with no finding

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A request without an `Idempotency-Key` is stored again with no finding if a try comes after another was confirmed, after a restart, or two minutes after its save. If a later request of its sender was confirmed first, it is stored again with a finding.

**Breaks.** 79.

**Shown by.** No marked test yet.

**How it showed.** A request that was repeated during a pause of the emitter was stored twice, and one of a client that closes its sending side four times, with no finding.

**Cause.** Such a client seems to have left at once, [like one that wants no answer](../repeated-requests.md). To spare those a finding, the note of a possible copy was sealed only if a later try was confirmed.
So it was missed if the live try was handled first, or if none was confirmed.

**Fix.** The note is sealed whenever a request is taken beside an equal, unconfirmed one, unless both clients are still waiting. `TestAPossibleCopyOfARequestWithoutAKeyIsNoted` shows that.

**Cost.** A client that waits for no answer gets that finding for equal requests, unless it gives them keys.

**What is left.** The emitter wipes the digest of a request without a key, since a thief could test guesses against it. After that it cannot know a copy.

**Found by** an independent tester.
