# One entry with a future time emptied every later window of time

Fixed.

**Found by** the tester who checked the promises.

**How it showed.** A host's clock was a day ahead for one entry. Several epochs later, a window around ten confirmed entries was `open` with none of them: all were withheld as strays.
That would have lasted until the false time had come.

**Cause.** The first time beyond a window's end passed that window for good, whatever the servers' receipts showed afterwards.

**Fix.** A passing does not count if a later checkpoint claims a time before the window, and seven checked receipts date it before the window too (R23). All before that checkpoint was sealed before
the window began, so the fold starts its edges and its watch of the clock afresh. A rebuild skips no epoch while that can still happen. The specification and the second verifier have the same rule.

A thief who puts the clock back cannot use this. Honest servers do not date a checkpoint before a window that has begun, and a window that already has an entry is never entered again.

**Cost.** The verdict's rules in evidence change. Such a rebuild reads every epoch from the false time to the window, and some beyond it. An empty window of a host that was cut off is read on to the next checkpoint with receipts.

**Limits.** All are on the safe side. A window that begins before the next witnessed checkpoint stays `open`.
[An audit](audit-misses-a-wrong-clock.md), and [a crash or a stop that ends at the false time](crash-ends-at-a-future-time.md), have fixes of their own.

**Tests.** `TestAFutureTimeDoesNotEmptyLaterWindows` and `TestAClockThatIsPutBackDoesNotEnterAnOldWindow` in `rebuild`.
