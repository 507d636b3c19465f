# A stale backup of the journal hid the removal of unread records

Fixed.

**Found by** an independent tester. [The fix for copied folders](copied-journal-folder.md) had caused it, and no release has it.

**How it showed.** While the emitter was stopped, `MACHINE` was copied to `MACHINE.bak`, 20 records were logged, and the originals were removed. The stream lacked those records, and was `intact` with no finding.

**Cause.** A removal was noted only if the last record read was gone, and the backup still had that.

**Fix.** When the newest file of a series is left only in a backup, its original is judged as removed. The position keeps that state, so the note comes once, and never for a backup whose original was not seen.
A folder that is renamed while the emitter has its files open gets no note.

We did not wait for journald's next file before noting it, since a user's journal may never get one.

**Cost.** A position may have one more flag. A folder that is renamed while the emitter is stopped gets a `lost` finding, as it cannot be told from one that was copied and removed.

**Tests.** `TestABackupDoesNotHideTheRemovalOfItsOriginal` and `TestABackupWhoseOriginalWasNeverSeenCausesNoNote`.
