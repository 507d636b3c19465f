# A request was confirmed at the place of an older, equal one

Fixed.

**How it showed.** A client gave up on "door open", and then got 200 for "door shut" and for a new "door open". The stream ended with the door shut.

**Cause.** A request without a key was taken for a repetition whenever an equal one was unconfirmed.

**Fix.** Once a later request of its sender is confirmed, an unconfirmed one cannot be gone on with. An equal request is then stored anew, and a `dropped` note says that it may be a copy. [The decision](../repeated-requests.md) says why nothing can tell the two apart.

**Cost.** A shipper without keys that has several requests under way on `--http` can get copies after an outage.

**Test.** `TestARepeatedRequestIsStoredOnce`.

**Found by** a review of the documented limits, and shown by two independent testers.
