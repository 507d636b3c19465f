# The new records of a journal that was restored beside its backup were skipped

Fixed.

**Found by** an independent tester. [The fix for copied folders](copied-journal-folder.md) had caused it, and no release has it.

**How it showed.** `MACHINE` was moved to `MACHINE.bak`, and an older copy was put back. None of the next 100 records was in the stream, which was `intact` with no finding. In a variant, 200 unread records in the backup were never read.

**Cause.** Both folders were one series with one position, although journald had given the same numbers to other records. The last record read was still found in the backup, so the reader never went back. Of two copies of one file it kept only the later.

**Fix.** A series holds one history. A backup's file gets a series of its own if its original has other records, or if another original neither ends before it nor begins after it. That series goes on after what was read of the file.
The originals are then judged as if there were no backup.

We did not merely go back to the originals' last record, since that leaves the backup's unread records out.

**Cost.** Each such file gets a `lost` finding, since a position does not say which history it has followed. Records can be stored twice after that finding: at a first start that sees both histories, or if the backup is replaced by a copy of the new one.

**Tests.** `TestAJournalThatIsRestoredBesideItsBackupIsRead`.
