# A pattern's log that came and went during a stop left no finding

Fixed.

**Found by** a reading of the follower.

**Cause.** A start looked only for files that were still there.

**Fix.** A start seals `lost` for a pattern if any folder that it searches has another time than the last run left. A run spools those times within a second
of each change that it sees, so a kill does not make old changes look new.

**Option that lost.** We first compared the folders' times with that of the last look. File times are coarse, so a change just before a stop gave a false note. Then a review showed that `rsync` puts the time of modification back, so it is now the inode's time.

**Cost.** The lines cannot be had. Nothing tells a log from any other file that has come or gone, so those give the finding too.

**Test.** `TestWhatCameAndWentInAPatternsFolderDuringAStopIsNoted`.

**Later.** This guess was wrong in a history that looks the same, and [is deleted](../scope-of-files.md). That left a silent loss, so [it is back](../continuity.md).
