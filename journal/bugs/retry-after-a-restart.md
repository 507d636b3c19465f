# A retry was stored again after a restart, or after two minutes

Fixed.

**How it showed.** A request timed out in an outage, and was sent again with its `Idempotency-Key` after a clean restart of the emitter, or after 125 s. The stream had it twice.

**Cause.** Requests were remembered only in memory, for two minutes, and only the last thousand.

**Fix.** [A request with a key now has a position in the spool](../repeated-requests.md), which goes into one batch with each entry. A try in a later run goes on where a kill has left the request, and is confirmed only once all that earlier runs spooled is saved.

**Cost.** The spool has a digest of each key with its body. A thief who can guess a key can test guesses of that body, so keys should be random.

**Test.** `TestARepeatedRequestIsStoredOnce` and `TestAKeyedRequestGoesOnWhereAKillHasLeftIt`.

**Found by** a review of the documented limits, and shown by two independent testers.
