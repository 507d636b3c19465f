# Pipelined requests with `Expect: 100-continue` were lost without a finding

Fixed.

**How it showed.** A client wrote 20 such requests and left. 18 were lost, and the rebuild was `intact`. None had been confirmed.

**Cause.** [The fix for other pipelined requests](pipelined-requests-vanish.md) let only a final answer pass for written. net/http kept the error of a "100 Continue", and ended the connection.

**Fix.** Whatever is written to a connection that its client has reset passes for written.

**Test.** `TestAllRequestsOfAClientThatLeavesAreTakenOrNoted`, in its case `expecting-100`.

**Found by** an independent tester.
