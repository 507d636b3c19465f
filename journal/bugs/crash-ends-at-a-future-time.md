# A crash or a stop that ended at a future time was reported in later windows

Fixed.

**Found by** the tester who checked the promises.

**How it showed.** An emitter came back with its clock a day ahead, and that was put right at once. Every window of that day reported the stop, or was `open` for the crash.

**Cause.** The interruption was taken to last until the time that the next checkpoint claimed. [Taking back the passing](future-time-empties-later-windows.md) left that finding in place.

**Fix.** An interruption does not reach into a window by a time beyond its end, if seven checked receipts date that checkpoint before the window, and over two minutes before its claim (R23).
The window is still `open` unless a later checkpoint takes the passing back. The specification and the second verifier have the same rule.

**Cost.** The verdict's rules in evidence change, and seven more signatures are checked for such a checkpoint.

**Limits.** A checkpoint whose receipts were never sealed [needed a fix of its own](interruption-without-receipts.md). If the false time is not beyond the window's end, nothing sets it aside, and the interruption is reported as before. So is a hole that ends at the false time.

**Test.** `TestACrashOrAStopThatEndsAtAFutureTimeIsNotInLaterWindows` in `rebuild`.
