# A restart forgets that a kept copy has not been read

Fixed.

**How it showed.** Ten servers kept a segment that was still being copied in. They were stopped, the copies ended, and they were started again. A rebuild said `intact` without the segment's entries, and on full disks it went on saying so.

**Cause.** Only memory said that a kept file was unread. A start learnt it again only from a writer.

**Fix.** A start counts each kept log or local segment as unread, until the store has read it or the disk has failed to. So the notes of earlier releases count too, and damage ends the wait. A read-only store now reads its kept files as well, or it would wait for ever.
The same holds for a segment whose end has come since it was found without one, and for a replaced one that is younger than its replacement.

Counting every replaced segment was considered. But a kill during a merge leaves up to 16 GiB of those, and the server would take no writes until it had compared them.

**Cost.** Such a start takes no writes until those files are read. If it lacks some of their records and its disk is full, it stays `starting` until there is room.
So it does beside a file that it may not open, as an independent tester showed with one that root had put back. It cannot know what that holds. Its log says "permission denied", and `status` does not.

**Test.** `TestACopyThatEndsWhileTheStoreIsClosedCountsUntilItIsRead`, `TestAReplacedSegmentThatIsPutBackCountsUntilItIsRead` and `TestAKeptFileThatCannotBeReadKeepsNoStoreWaiting` in `internal/server/store`.

**Found by** an independent tester.
