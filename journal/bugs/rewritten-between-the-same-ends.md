# A log that was rewritten between the same ends left no finding

Fixed.

**Found by** a reading of the follower.

**Cause.** A follower knew a file's text only by its first KiB and the last line read. A new text that had both in the same places passed for the old.

**Fix.** It now keeps a checksum of all that it has read, and reads that again whenever the file has grown. If the sums differ it seals `cut` and reads the file from its start.
Bookmarks have the same sum, so a rebuild finds such a rewriting during a stop, or one that the second reading had not reached.

**Options that lost.** A whole second reading at each look is quadratic. So all logs share 1 MiB a second: a small one is checked at once, and one of a gigabyte in 17 minutes.
A sum over every byte would have to read holes of terabytes, so NULs and the excess of a long line do not count.

**What remains.** A log is checked for 64 MiB more before it is closed for good. If a larger one is removed sooner, such lines are like those that are cut off between two looks.

**Test.** `TestALogThatIsRewrittenBetweenTheSameEndsIsReadOrNoted`.
