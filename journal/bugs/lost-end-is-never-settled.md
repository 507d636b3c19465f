# A life whose end is lost cannot be retired, and one that is all lost leaves a census incomplete

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** This takes an accepted loss of a life's last epochs, on four servers or more. In a cluster with registrars, that life cannot be retired, so its last epoch does not expire, and a registrar cannot replace it: enroll the host with the authority. If nothing at all is left of a life, `hosts` exits with 3 whenever it covers that host, and the life never expires. Other hosts, `watch`, `search` and `rebuild --all` are not held up.

**Breaks.** 48, 51.

**Shown by.** `TestALifeWithALostEndCanBeRetired` and `TestALifeThatIsAllLostIsStillNamed`.

**Found by** a review, beside [the fix for the whole fleet](accepted-end-blinds-the-fleet.md).

**Evidence.** Those tests. That a registrar cannot replace the life is from reading.

**Cause.** A retirement names the last checkpoint, and a census and a whole cut need an enrollment. Only their hashes are left.

**What was weighed.** Retiring the life at its last held epoch would sign an end that is known to be false, and the lost disk may come back. A row on the word of four servers would end the promise that no server can invent a host. Neither was built.

**What is left to try.** The indexes have each checkpoint's hash and its enrollment's digest, which is all that a retirement names.

**Also seen,** once, by an independent tester, and without a test. `search` says of such a host that it had stopped, although its verdict is `incomplete`. If the host is revoked, `watch` calls it `retired` at the last entry that is left.
