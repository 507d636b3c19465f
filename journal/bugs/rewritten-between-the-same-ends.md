# A log that was rewritten between the same ends left no finding

Fixed.

**Found by** a reading of the follower.

**Cause.** A follower knew a file's text only by its first KiB and the last line read. A new text that had both in the same places passed for the old.

**Fix.** It now keeps a checksum of all that it has read, and reads that again whenever the file has grown. If the sums differ it seals `cut` and reads the file from its start.
Bookmarks have the same sum, so a rebuild finds such a rewriting during a stop, or one that the second reading had not reached.

**Options that lost.** A whole second reading at each look is quadratic. So all logs share 1 MiB a second: a small one is checked at once, and one of a gigabyte in 17 minutes.
A sum over every byte would have to read holes of terabytes, so NULs and the excess of a long line do not count.

**Removed files.** At first a log was checked for only 64 MiB more before it was closed for good, so a rewriting in one of 200 MB went unseen. A removed file is now read again
at full pace, and stays open until that is done. One that has to be closed sooner, as at a stop, gets a `cut` note.

**Test.** `TestALogThatIsRewrittenBetweenTheSameEndsIsReadOrNoted` and `TestALargeLogThatIsRewrittenAndThenRemovedIsNoted`.
