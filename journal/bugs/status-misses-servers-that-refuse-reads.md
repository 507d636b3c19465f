# Nothing shows that servers refuse all reads

Fixed.

**Found by** an independent tester.

**How it showed.** Seven servers logged into a pipe whose reader had died. A rebuild returned nothing, while `status --wait --confirmed` exited with 0 and all ten passed `/readyz`. That breaks promise 39.

**Cause.** A server opens no key share without a line in its log (R13). Only the read that failed knew of that, and the server could not log it.

**Fix.** The server's account says whether its log would take a line now. Such a server is not confirmed, fails `/readyz`, has a note in `status`, and has the metric `refuses_reads`.

A quiet server may not have written since the reader died, so it asks the kernel whether the pipe or socket still has one. After a failed write it tries again whenever it is asked. A line every few seconds would have needed no system call, but fills every log.

A rebuild still says only that the servers are silent. Its findings have to follow from the evidence, which has no refusals.

**Cost.** The account is a byte longer while the log fails, and a `status` of 98e5f562 then calls that server unreachable.

**Tests.** `TestAQueueIsBrokenFromAFailedWriteUntilOneSucceeds` and `TestAQueueKnowsWithoutWritingThatItsPipeHasNoReader` in `internal/cli/command`, and a case of `TestTheTableTheMarginAndReadyzAgree`.
