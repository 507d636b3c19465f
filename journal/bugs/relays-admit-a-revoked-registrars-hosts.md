# Relays let the false hosts of a revoked registrar connect

Fixed. A registrar's hosts that have saved nothing get at most half of a relay's places, and a sixteenth once it is revoked.

**How it showed.** Whoever had the key of a registrar, even a revoked one, could fill a relay under any number of new keys. Nothing of theirs was stored, but honest hosts had to go to the servers directly.

**Cause.** A registrar's lives go on when it is revoked (R49), so its signature stays good. A server knows which lives it stores, and refuses the others at the handshake. A relay stores nothing.

**The fix.** Such a host is on trial until the servers save something of it, which for a true host is its next checkpoint at the latest. Those on trial share one host's rate, and beyond it take turns with the floods.
To refuse all lives of a revoked registrar would have sent a whole fleet to the servers for good.

**What remains.** The thief [can take his registrar's places](false-hosts-take-half-a-relay.md) from those of its true hosts that the relay has not seen save since it started. They then go direct.
Until the revocation, his half can offer as much junk as that many stolen hosts.

**Tests.** `TestARelayDoesNotWelcomeARevokedRegistrarsNewLives`, `TestARevocationClearsARelayOfFalseHostsAndKeepsTheTrueOnes` and `TestARegistrarsUnprovenHostsTakeOnlyItsShare` in `internal/relay`.

**Found by** a reading of the handshakes, while registrars were built.
