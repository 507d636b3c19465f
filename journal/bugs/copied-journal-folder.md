# A copy of the journal's folder doubled every record

Fixed.

**Found by** an independent tester.

**How it showed.** After `cp -a MACHINE MACHINE.bak`, each record was in the stream twice, with no finding.

**Cause.** The name of a series had its namespace, and that was taken from the folder's name.

**Fix.** A file belongs to a series by the numbering and the machine in its header, in whichever folder it lies. A folder's suffix is a namespace only if the records say so.
Of two positions that an earlier release has kept of one series, the further one counts.

**What failed.** At first the removal of a backup gave a false `lost`, since its last file looks like one that journald still writes to. A backup also must not stand in for its original while it is half made,
or pass for a file that was put back once the original is vacuumed.
The fix also caused two losses: [a restored journal was skipped](restored-journal-beside-its-backup.md), and [a backup hid a removal](journal-backup-hides-a-removal.md).

**Tests.** `TestACopyOfTheFolderRepeatsNothingAndCausesNoNote` and `TestTwoPositionsOfOneSeriesBecomeOne`.
