# Handshakes from thousands of addresses keep new hosts from a relay

Fixed.

**How it showed.** With all relays under that attack, a new host [took 7 to 9 s](../budgets-and-honest-hosts.md#passes-stay) to save, by going direct. In the model of a relay's budget, 3,000 addresses made its handshake wait for almost five seconds.

**Cause.** Each address has one turn in the line of strangers. A server lets the holder of a pass go ahead, but the cluster file has no key of a relay to seal a pass to.

**Fix.** A pass is sealed to the X25519 form of the relay's signing key, so the cluster file needs no further key.

**Test.** `TestHandshakesFromThousandsOfAddressesDoNotHoldUpANewHostAtARelay`. It has moved to `internal/relay`, with the same flood and the same limit, since it now needs a real call.

**Found by** someone whom this entry did not record when it was written.
