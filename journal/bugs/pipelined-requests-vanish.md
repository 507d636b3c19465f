# The pipelined requests of a client that left were lost without a finding

Fixed.

**How it showed.** A client wrote 20 whole requests on one connection, and closed it. One was stored. None had been confirmed.

**Found by** an independent tester.

**Cause.** The listener closed a connection whose client had left, or whose answer could not be written, whatever followed in it.

**Fix.** Such a connection is read to its end, and its answers pass for written. If it has to be closed, at a stop or after a refusal, any further bytes give a `dropped` note. A client that is still there is told to close, as before, and sends the rest again.

**Cost.** A client that has left keeps its connection until its requests are taken, also while another waits.

**Test.** `TestAllRequestsOfAClientThatLeavesAreTakenOrNoted`.
