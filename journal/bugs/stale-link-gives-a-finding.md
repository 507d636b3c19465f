# A stale link in a pattern can give a needless finding at a start

Limit. A new file beside a stale link's target gives a finding after a stop, since a log that came and went there leaves the same folder. Without that finding the loss was silent, so [we chose it](../continuity.md).

**Test.** `TestAnAbsenceIsAFindingOrAStatedGap`, whose cases `stale-link-stop` and `dangling-and-other-stop` get the same answer.

**What it did at 42feac1f.** If a link that matches a pattern leads to no file, and any other file is made in its target's folder during a stop, `lost` is sealed although no line is missing. Remove the link.

**Cause.** That folder's time is [the only trace of a target that came and went](dangling-link-hides-a-log.md).

**Attempt.** We worked out a rule that excuses the folder's time if it is that of a new file's birth. But `echo x >0.log; rm 0.log; echo 1 >pid` leaves the same names and times as `echo 1 >pid`.
So the rule would hide a loss, and so would undoing the earlier fix. The case `dangling-and-other` guards that history.

**Found by** an independent tester.

**The argument was checked** by a review, by reading. It is sound for a stop: the folder's times are those of its last change in both histories, and the new file may get the removed one's inode.
