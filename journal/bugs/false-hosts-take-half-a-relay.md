# A stolen registrar's false hosts take half of a relay's places

Open.

**Kind.** Security.

**Effect.** A stolen registrar's false hosts can take half of a relay's places. Its true hosts that the relay has not yet seen save then have to go direct.

**What to do.** Revoke the registrar and its false hosts.

**Breaks.** 14, 97.

**Shown by.** `TestAStolenRegistrarsFalseHostsLeaveItsTrueOnesAPlace`.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs.

**Cause.** A relay stores nothing, so [true and false hosts share the places on trial](relays-admit-a-revoked-registrars-hosts.md) until it has seen them save.

**What is left to try.** Let a host show earlier receipts to a relay, and so skip the trial. No fix has been tried.
