# An ended grant works again where most clocks are set back

Open. It is fixed for one clock.

**Kind.** Security.

**Effect.** Whoever sets back the clocks of three honest servers, and has three liars, can read with a grant that has ended. That opens the epochs which were received before its end, or claim a time before it.

**Shown by.** `TestSixClocksThatAreSetBackReviveNoGrant`.

**Cause.** A grant's end is judged by the later of the server's clock and the fifth latest of its peers'. A server that hears fewer than five peers has only its own, since any four must rebuild.

**What is left to try.** A time that the authority has signed is a floor under every clock. A cut's date is one, but it is a whole retention old. The weekly [sighting](../sightings.md) is fresh, but is neither signed nor sent to the servers.
A floor would bound this to a week. It would also let one wrong clock on the authority end every grant for good, so it needs a way back.

**What to do.** Revoke an investigator when the case is closed. A revocation depends on no clock.
