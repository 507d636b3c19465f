# A log behind a link that led nowhere was lost without a finding

Fixed.

**How it showed.** `containers/web.log` matched a pattern, and led to `pods/web/0.log`, which was missing. That was made and rotated in a stop, in a pause, or within 15 ms. The rebuild was `intact`.

**Found by** an independent tester.

**Cause.** Watches and folders' times covered only the link's folder, and a link without a file had no follower.

**Fix.** The folder of each link's target is watched, and a file that gets the target's name counts as one with the link's. A pattern does that for up to 1,024 links without a follower. Its position also has the times of the folders that its dangling links lead into. A follower for each such link would have used up the bound on logs.

**Cost.** Each target's folder takes a watch. While a link dangles, any file that comes or goes there during a stop gives `lost`. So does the first start after the upgrade, whose position lacks that time.

**Test.** `TestAnAbsenceIsAFindingOrAStatedGap`, with the cases `dangling` and `target`.

**Later.** The watch of the target's folder stays. The guess from that folder's time in a stop [is deleted](../scope-of-files.md), which left a silent loss, so [it is back](../continuity.md).
