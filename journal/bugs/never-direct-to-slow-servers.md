# With hostile relays and slow servers, a host never went direct

Fixed.

**How it showed.** With two silent relays, and servers that took a second or more for a save, a host had not gone direct after three minutes, and had offered the servers about 20 of its 2,250 batches.
R32 allows all relays to be hostile. `TestAHostOutlivesRelaysThatAreAllHostile` failed now and then on a starved machine, where the servers are that slow.

**Cause.** The direct route has to win three races in a row against the main relay. A relay that saves nothing is replaced every few seconds. Each replacement began the relay's wait
afresh, so that the direct route was no longer clearly quicker, and also wiped out the wins so far.

**Fix.** The direct route races against all relays together. Their wait runs from the last save by any of them, and its wins outlast the replacement of the main relay (`mainWait`, `closeRoute`).

**Cost.** Where overloaded servers are why no relay saves anything, a host whose direct offers do get saved now goes direct, where it used to stay with the relays by accident.

**Test.** `TestAHostGoesDirectAlthoughTheServersAreSlow` and `TestAHostWhoseRelaysAreAllDownGoesDirectToSlowServers`, in `internal/host/outbound`, and `TestAHostWithoutRelaysKeepsUpOverASlowDirectRoute`, in `emitter`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
