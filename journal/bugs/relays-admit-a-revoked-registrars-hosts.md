# Relays let the false hosts of a revoked registrar connect

Open. Servers turn them away, but a relay cannot tell them from the registrar's true hosts.

**Kind.** Security.

**Effect.** Whoever has the key of a registrar, even a revoked one, can connect to a relay under any number of new keys. Nothing of theirs is stored, but they can fill the relay, and honest hosts then go to the servers directly.

**Shown by.** `TestARelayDoesNotWelcomeARevokedRegistrarsNewLives`.

**Cause.** A registrar's lives go on when it is revoked (R49), so its signature stays good. A server knows which lives it stores, and refuses the others at the handshake. A relay stores nothing.

**What was considered.** To refuse all lives of a revoked registrar would send a whole fleet to the servers directly, for good. To charge them all to one account would let the thief starve them.
A relay could treat such a host as a stranger until it has seen it save something, and hang up on those first when it is full. That was not built. Until then it takes a firewall.

**Found by** a reading of the handshakes, while registrars were built.
