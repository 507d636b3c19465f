# One passing EIO deletes a sound file

Fixed.

**How it showed.** One failed open or read in a rewrite or a merge, and all records of that file were gone from the disk. So were those of a log that a start had failed to read, and a move could upload zeros.

**Cause.** Reads take an I/O error for a hole. That is right for a reader, but work that replaces a file went on without those records, and deleted it.

**Fix.** The store counts each file's failed reads. Work that meets one deletes nothing and is tried again, and gives up the unreadable part only after eight failing attempts and two minutes. The count alone was not enough, since merging, expiry and purging each make their own attempts. Bytes that are wrong for the first time are read again at once. A log that a start could not read whole is scanned again when it is rewritten. A move that meets a failure has the segment verified first.

**Cost.** A bad sector holds up rewriting or merging for two minutes, in which a busy server's backlog can fill. A file with new damage is copied twice. A fault that fails one file's reads for longer, while writes succeed, is [still taken for a loss](long-read-fault.md).

**Test.** `TestOneFailedReadDeletesNothing`, `TestALogIsGivenUpOnlyOnceItHasFailedInEveryAttempt`, `TestAttemptsInQuickSuccessionGiveUpNoFile`, `TestALogThatAStartFailedToReadLosesNothing` and `TestASegmentThatTheDiskFailsToReadDoesNotMove` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
