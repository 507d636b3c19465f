# With systemd 254 and later, boots and flushes gave false findings and repeats

Fixed.

**Found by** a trial with real programs, as an operator would use them.

**How it showed.** With 255, three ordinary boots sealed that 87 and 152 records were dropped, and a flush repeated records. With 257, a flush that was killed repeated 48.

**Cause.** The check for gaps and the detection of flushes had copied how 252 numbers its records.

**Fix.** See [reading the journal's files](../journal-files.md). Journals that 252, 254, 255 and 257 wrote are now test data.

**Tests.** `TestEachRecordOfEachSystemdIsReadOnceWithoutANote`, `TestNoKillRepeatsARecordOrCausesANote` and `TestAFileThatIsRemovedUnreadIsNotedWithEachSystemd`.
