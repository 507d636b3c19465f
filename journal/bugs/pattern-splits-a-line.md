# Under a pattern, a rotation split a line in two

Fixed.

**How it showed.** A writer with a buffer had half a line in a file that was rotated without `create`. The halves became two entries, with no finding.

**Found by** an independent tester.

**Cause.** A member of a pattern took a name that had been free for a second to mean that the writer had gone.

**Fix.** That timer is gone. By name or by pattern, a file is live until a later one has bytes or it is removed. If a file grows after its half line was taken all the same, a `dropped` note comes before the rest.
So it does if a rotated file ended in half a line at the first start.

**Cost.** The last line of a log that was moved away for good waits for its newline, as that of any live log does.

**Test.** `TestAPatternFollowsALogAsItsNameDoes`, `TestTheRestOfALineFromBeforeTheFirstStartIsNoted` and `TestHistoriesOfFollowedLogs`.
