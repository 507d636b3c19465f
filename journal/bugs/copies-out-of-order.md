# A restart could read the copies of a log out of order

Fixed.

**How it showed.** `TestFollowedFiles` failed now and then on a busy machine. A run had ended in the middle of one copy, the log was copied and truncated again, and the next run read the second copy before the rest of the first.

**Cause.** A copy is due as soon as it is found, and no round begins while a file is due. So the files that the start had opened again had to wait for it.

**Fix.** A start begins a round of all its files.

**Cost.** None.

**Test.** `TestCopiesAreReadInOrderAcrossARestart`.

**Found by** someone whom this entry did not record when it was written.
