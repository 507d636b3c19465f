# A request without a key can be stored twice

Open. Part of it is fixed.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A request without an `Idempotency-Key` is stored again with no finding if its 200 is read and then lost, as by a proxy. After a kill, the crash is the only finding.
It is stored again with a `dropped` finding after a clean stop, two minutes after its save, or if a later request of its sender was confirmed first.

**What to do.** Give each request a random `Idempotency-Key`.

**Breaks.** 79.

**Shown by.** `TestARequestWithoutAKeyThatAStopForgetsIsNoted`.

**How it showed.** A request that was repeated during a pause of the emitter was stored twice, and one of a client that closes its sending side four times, with no finding.

**Cause.** Such a client seems to have left at once, [like one that wants no answer](../repeated-requests.md). To spare those a finding, the note of a possible copy was sealed only if a later try was confirmed.
So it was missed if the live try was handled first, or if none was confirmed.

**Fix.** The note is sealed whenever a request is taken beside an equal, unconfirmed one, unless both clients are still waiting. `TestAPossibleCopyOfARequestWithoutAKeyIsNoted` shows that.
It is also sealed when an unconfirmed request is forgotten whose client had waited for an answer: at a stop, after two minutes, or at the bound.
The digests of the last 256 confirmed requests are kept for five seconds, so that a try which was given up, and comes after its retry, gets the note too. `TestATryThatComesAfterItsConfirmedRetryIsNoted` shows that.
If the connection is reset in that time, its client has left the 200 unread. The digest then stays for two minutes, and an equal request gets the note (`TestARequestWhoseClientHasNotReadItsAnswerIsNotRepeatedInSilence`).
A connection is closed only once its last 200 is acknowledged, so a client that left just before that counts as having missed it. A request whose client has left, and that finds no place at a busy listener, gets the note too.

**Cost.** A client that waits for no answer gets that finding for equal requests, unless it gives them keys. One that gives up on a request and never repeats it gets one too.

**What is left.** The emitter wipes the digest of a request without a key, since a thief could test guesses against it. After that it cannot know a copy.
A client that has missed its 200 sends the same bytes as one that has heard it and logs the same text again.
93b3c97c stored an overtaken request once, but thereby confirmed a new, equal one at the old place. [No rule gets both right](../repeated-requests.md#without-a-key).

**Found by** an independent tester.

**The argument was checked** by an independent tester, by reading. It is sound for a missed 200. It does not cover the forgetting of unconfirmed requests at a stop or after two minutes, which is a choice.
