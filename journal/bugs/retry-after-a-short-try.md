# A retry was stored again after a short try, or a pause of the emitter

Fixed.

**How it showed.** A client with a timeout of 0.3 s got two copies, although it sent an `Idempotency-Key`. One that timed out three times while the emitter was paused got four.

**Cause.** A client that left within half a second was taken to want no answer, and its request was not remembered. After a pause, every client seems to have left at once.

**Fix.** [A request with a key now has a position in the spool](../repeated-requests.md), however long its client stays. An OTLP request with dates is remembered too, and its next try takes over from one whose connection has ended.

**Cost.** A call to the kernel for each request without a key, to see whether its client is still there.

**Test.** `TestARepeatedRequestIsStoredOnce`.

**Found by** an independent tester.
