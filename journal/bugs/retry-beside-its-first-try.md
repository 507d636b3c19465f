# A retry was stored again while its first try still waited

Fixed.

**How it showed.** Behind a proxy or a cut link, the end of a first try did not reach the emitter. The retry had the same `Idempotency-Key`, and the stream got two copies.

**Cause.** A request was remembered only once a try had failed, and was forgotten once one had been confirmed.

**Fix.** [A request with a key now has a position in the spool](../repeated-requests.md), from its first entry on. Any number of tries wait for the same save, and each gets 200.
A request without a key had a race of the same kind: its retry could be handled before the handler of the first try had seen the connection end. The retry now asks the kernel about that connection.

**Cost.** A position for each request with a key. Each batch that has one copies the list of positions, of up to 8,192 more.

**Test.** `TestARepeatedRequestIsStoredOnce`.

**Found by** an independent tester.
