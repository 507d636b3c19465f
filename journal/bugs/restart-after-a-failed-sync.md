# After a failed fsync, a restart shows records that are not on the disk

Fixed.

**How it showed.** The restart showed six records, and a power cut left three. The server would have given receipts for all six.

**Cause.** What a failed fsync has not written stays readable and counts as clean. A start only synced the log again, which proves nothing.

**Fix.** Unless the last log has a valid saved index, a start replaces it with a copy before it shows anything. With no room for that, it writes the last commit over itself. If it cannot read the log whole, it hides the last commit until the log is rewritten. Later starts do the same for the last log of every run that still waits, since it may be the first time that one can be read.

**Cost.** A start after a kill writes up to 256 MiB for each such log. On a full disk it writes over acknowledged bytes, with the same bytes.

**Test.** `TestWhatARestartShowsAfterAFailedSyncIsOnTheDisk` and `TestACommitWhoseSyncFailedIsWrittenAgainByTheFirstStartThatReadsIt` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
