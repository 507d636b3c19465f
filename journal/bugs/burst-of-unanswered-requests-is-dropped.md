# A burst of HTTP requests whose clients did not wait was partly dropped

Fixed.

**Found by** `TestAStopSealsWhatTheInputsHadAtTheSignal`. Its case `requests` once missed 25 of 200, and was eased twice without an explanation.

**How it showed.** Clients sent a request each, without a key, and hung up at once. In four runs on a healthy cluster, 25, 27, 49 and 106 of 200 were never sealed. The stream had `dropped` findings without a count. No stop was needed, only a burst within the time of one save.

**Cause.** The listener answers 429 while 64 requests are unsaved for which no client waits. That is meant to bound the copies from a client that changes its request at each try. But it counted clients that never wait, and it turned away clients that had already left, and could not hear it.

**Fix.** Only requests whose clients have waited and given up count towards that bound, and a client that has left is never turned away for it. The buffer still bounds both.

**Cost.** A client that hangs up before the emitter reads its request, and changes it at each try, is bounded only by the buffer.

**Test.** That case, again with 200 requests, all of which must be sealed.
