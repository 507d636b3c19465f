# A log that came and went between two looks left no finding

Fixed.

**How it showed.** A log was made and removed while the emitter was paused, and its writer went on with it. Eight lines were missing, with no finding.

**Found by** `TestHistoriesOfFollowedLogs`.

**Cause.** A pattern's logs may go without a note, and only a start compared the times of its folders. A path that was given had the same gap just after a rotation.

**Fix.** The kernel reports the names that come and go in the logs' folders. A file that is made under a followed name, loses it, and is opened by no follower gives a `lost` note.

**What failed.** The first fix watched only patterns. The same test then found the case by name.

**Cost.** An instance of inotify, and a watch for each folder. Other machines' changes of a network folder are not reported. A folder that itself comes and goes between two looks is not seen.

**Test.** `TestARotationOutOfSightIsReportedByTheKernelOrNotCovered`.
