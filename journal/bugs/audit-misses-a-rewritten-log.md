# An audit or a short window missed a log that was rewritten during a stop

Fixed.

**Found by** a review of [the earlier fix](log-rewritten-while-down.md).

**Cause.** The finding compares two sealed bookmarks. An audit opened neither. After a kill, the first could also lie days before any window.

**Fix.** Each epoch seals all bookmarks again, for about 20 bytes a file, and in further batches if there are over 256. An audit of a period rebuilds from two minutes before each restart until 30 s after it. A follower that takes longer to find its place seals a note, which headers show.

**Options that lost.** We first had every audit do so. But one without a period promises to open nothing, so it still shows only the stop. A start could mark its header as troubled whenever a log has changed. Every audit would then blame every restart of a busy host.

**A later fix.** A rotated file that has stood still through a whole run [has no bookmark in it](audit-misses-a-rewritten-rotated-file.md), so the audit now looks further back.

**Test.** `TestAnAuditAndAShortWindowFindALogThatWasRewritten`.
