# A new spool forgot the keys of requests, with no finding

Fixed.

**How it showed.** A request with an `Idempotency-Key` timed out. The emitter stopped cleanly and started with another spool, and the retry was stored again with no finding.

**Cause.** Only files and journals sealed a note after a change of spool or of keys.

**Fix.** Listeners for HTTP and OTLP seal that `lost` note too. The spool keeps apart which of the two kinds still owes it, so that a run with only one does not use up the other's.

**Test.** `TestWhatAnInputKnowsOutlivesARestartOrIsNoted`, in its case `new-spool`.

**Found by** an independent tester.
