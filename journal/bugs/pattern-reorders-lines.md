# Under a pattern, a rotation reordered one writer's lines

Fixed.

**How it showed.** A writer reopened its log two seconds after a rotation. Up to a second of the old file's lines came after the new file's first.

**Found by** an independent tester.

**Cause.** The timer that [split lines](pattern-splits-a-line.md) also left the old file, and left files are looked at once a second.

**Fix.** The old file stays live. And the round that has a file's first bytes takes in all earlier files, left or not.

**Test.** `TestAPatternFollowsALogAsItsNameDoes` and `TestHistoriesOfFollowedLogs`.
