# A revocation and a restart ended the alarm about a stream's lost end

Fixed.

**Found by** an independent tester of the search for lost entries.

**How it showed.** Seven servers reported entries 11 to 110 as lost. After `revoke host` and a restart none did, and `status --wait` gave a full margin. That breaks promise 39.

**Cause.** The search ignored the headers of a revoked or retired life, so that a thief could not raise the alarm for ever.

**Fix.** Those headers count. The loss of such a life is listed as `FIRST-end`, so one acceptance covers whatever a thief signs later. Only what a purge or a cut may have taken is passed over.

**Turned down.** Keeping proven ends in the data folder would have missed a loss that comes after the revocation, and a new disk would not have had them.

**Cost.** A liar with a revoked life's keys can raise the alarm until it is accepted, once for each such life. An end that was accepted while its life ran has to be accepted once more.

**Test.** `TestARevocationDoesNotEndTheAlarmAboutALostEnd` in `internal/server`.
