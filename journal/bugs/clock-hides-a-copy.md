# A clock that was put back hides a log's copy

Fixed.

**Fix.** A start [seals `lost`](../continuity.md) for any log whose time differs with none of its lines read, whichever way the clock has gone. The copy's lines are still not read.

**Test.** `TestAnEmptyLogThatIsCopiedUnderAWrongClockIsNoted`.

**What it did at 42feac1f.** If the clock is put back during a stop, and an empty log is then written to, copied and truncated, its copy is not read. That has no finding if the log is written to again once the clock has made up the step.

**Cause.** A copy is known by being dated after the head's horizon. Nothing in an empty log's text shows a truncation.

**An earlier fix.** A start seals `cut` if little of a log was read, and it has changed but is dated before its position.

**Found by** an independent tester, by reading.
