# A rotation had no finding if a path was replaced by a pattern in that stop

Fixed.

**How it showed.** `--follow app.log` became `--follow '*.log'`. The log was rotated twice in that stop, and the middle file was removed. Its line was missing, with no finding.

**Cause.** A member leaves that note to its pattern, which compares its folders' times with its position. A new pattern has none.

**Fix.** A member seals the note itself unless its pattern had a position.

**Test.** `TestLogsThatComeBackOrChangeUnseenAreNoted`, in the case `list-to-pattern`.

**Found by** an independent tester.
