# A test of epochs needed servers that answer within five seconds

Fixed.

**How it showed.** Under the race detector, `TestEpochsTurnByTheGivenClock` found that 40 minutes had ended in epoch 42, where it expects 41.

**Cause.** The test was wrong. It opened 41 epochs at once and closed the emitter, while ten servers in its own process were still opening their key shares.
Receipts that come over five seconds after a stop cannot go into it, so the emitter rightly opened one more epoch to carry them (R11, R25).
With four servers away for six seconds, the test failed in the same way without the detector.

**Fix.** The test waits until its last entry is saved, and then closes. All receipts have come by then. It makes the same checks, and passes with those servers away.

**Cost.** None.

**Test.** `TestEpochsTurnByTheGivenClock`.

**Found by** someone whom this entry did not record when it was written.
