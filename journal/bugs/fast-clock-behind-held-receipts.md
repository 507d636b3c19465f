# A fast clock hid a stop from a rebuild that had read no receipts

Fixed.

**Found by** a tester who attacked the fix for [a fast clock before the first receipts](fast-clock-before-the-first-receipts.md).

**How it showed.** A checkpoint's receipts are held up on their way to the host until its epoch is over, and nothing more gets out. The clock is put five minutes ahead, and the emitter is stopped in the next epoch.
It is started again when that time has come. A rebuild and an audit of a window in the last minute of the stop were `intact`.
This was shown on scripted hosts. Attempts on separate programs gave `open`, but none of them held the receipts for a whole epoch.

**Cause.** The rebuild began with that checkpoint, which the next epoch dates. It had read no receipts when the clock passed the window's end, and only a life's start stood in for them.

**Fix.** The first checkpoint that a rebuild reads stands in for them, in both verifiers (R25).

**Cost.** An honest emitter that stops in an outage gets `open` for such a window, as it did from a rebuild that began earlier.

**Test.** `TestAFastClockHidesNoStopBehindReceiptsThatWereHeldUp` in `rebuild`. No test compares the two verifiers on this very history.
