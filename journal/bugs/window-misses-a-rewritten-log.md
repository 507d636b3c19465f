# A search, a window and `tail` miss a `cut` that the whole rebuild has

Fixed.

**Found by** an independent tester.

**How it showed.** A rotated log was at rest during one run of the emitter, and was rewritten in the next stop. The whole rebuild had `cut`. A rebuild of that time and `tail` had no finding, and a search for a skipped line exited with 0.
It also showed once for the live log, after a stop in an outage. That breaks promises 24 and 80.

**Cause.** The finding compares two bookmarks, and the earlier one lay before the window. The fold knew that it had compared nothing, but [only the audit asked](audit-misses-a-rewritten-rotated-file.md). Every other reader took that for "unchanged".

**Fix.** The fold reports it, as `cut` with the cause `unchecked`, so every reader and both verifiers have it.

We did not have each window look further back, as the audit does. A report has to follow from its evidence, which would then need a second range of epochs. The emitter could seal the bookmarks of resting files in each epoch, but it would have to read all of them at each start, and that would not mend what is stored.

**Cost.** A search that begins in such a stop exits with 5 even if the file has only grown. An earlier start, or an audit, decides it. Old evidence of such a window gets the finding too, and keeps its verdict.

**A wrong guess.** The first fix took a reading from the cut for one that had seen every bookmark. A second tester let the bookmark expire, and the search exited with 0. Such a start is now `unchecked` too, also in an audit, which `TestALogWhoseBookmarkHasExpiredIsNotCleared` shows.

**Tests.** `TestAWindowThatCannotCompareALogSaysSo` in `emitter`, and `TestBothVerifiersDoubtALogThatTheWindowCannotCompare` in `test/verifier`.
