# Handshakes from thousands of addresses keep new hosts from a relay

Open.

**Kind.** Writes can stop.

**Effect.** Handshakes from thousands of addresses keep new hosts from a relay.

**Breaks.** 40.

**Shown by.** `TestHandshakesFromThousandsOfAddressesDoNotHoldUpANewHostAtARelay`.

**How it showed.** With all relays under that attack, a new host [took 7 to 9 s](../budgets-and-honest-hosts.md#passes-stay) to save, by going direct. In the model of a relay's budget, 3,000 addresses made its handshake wait for almost five seconds.

**Cause.** Each address has one turn in the line of strangers. A server lets the holder of a pass go ahead, but the cluster file has no key of a relay to seal a pass to.

**What is left to try.** Giving relays such a key changes the cluster file's format, and has not been tried. Meanwhile, open a relay's port only to its site's hosts.

**Test.** `TestHandshakesFromThousandsOfAddressesDoNotHoldUpANewHostAtARelay` in `internal/budget` is expected to fail. It greets the host as a relay does, so a fix with passes would have to change that line.

**Found by** someone whom this entry did not record when it was written.

**In detail.** Handshakes from thousands of addresses keep new hosts from a relay, which takes no passes. With all relays under that attack, a new host
[took 7 to 9 s](../budgets-and-honest-hosts.md#passes-stay) to save, by going direct. That grows with the number of relays. Open a relay's port only to its site's hosts. (`TestHandshakesFromThousandsOfAddressesDoNotHoldUpANewHostAtARelay`)
