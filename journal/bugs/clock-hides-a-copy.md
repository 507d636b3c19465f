# A clock that was put back hides a log's copy

Open. It is fixed if the log's last write is dated before the step.

**Kind.** Lines can be lost before they are sealed.

**Effect.** If the clock is put back during a stop, and an empty log is then written to, copied and truncated, its copy is not read. That has no finding if the log is written to again once the clock has made up the step.

**Shown by.** `TestACopyFromAClockThatHasCaughtUpIsNoted`.

**Cause.** A copy is known by being dated after the head's horizon. Nothing in an empty log's text shows a truncation.

**Fix.** A start seals `cut` if little of a log was read, and it has changed but is dated before its position. `TestLogsThatComeBackOrChangeUnseenAreNoted` shows that, in the case `clock-put-back`.

**What is left to try.** A position could keep which rotated files there were, in place of a time. That changes its format.

**Found by** an independent tester, by reading.
