# A log whose folder was replaced twice in a pause was lost without a finding

Fixed.

**How it showed.** Two deploys moved `current` while the follower of `current/log/app.log` was paused. The log in between was never read, and the rebuild was `intact`. So it was with a pattern, and with a folder that was moved and made anew.

**Found by** an independent tester.

**Cause.** The follower searched for the missed file, and only if the log's own folder was a link. That file can be anywhere.

**Fix.** Wherever a file can get a log's name, a watch accounts for it, or a note says that none could. So a folder that is another after a late look gives `lost`, as after a stop. That holds for a given path, a pattern's root, a link on a pattern's way, and [a link's target](dangling-link-hides-a-log.md).

**Cost.** A single deploy in a pause of over a quarter of a second gives that note too, since it looks the same.

**Test.** `TestAnAbsenceIsAFindingOrAStatedGap`, with the cases `deploys` and `moves`.

**Later.** This guess was wrong in a history that looks the same, and [is deleted](../scope-of-files.md). Reports state what they do not cover instead.
