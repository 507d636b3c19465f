# A backup of an interrupted command was not noticed if only what differed was put back

Fixed.

**How it showed.** The folder was backed up after a killed `enroll`, and more hosts were enrolled. A tool that skips unchanged files put the backup back. The authority did not notice, and could give a life's number out twice.

**Cause.** That backup notes only the cluster file's time of change, and the cluster file had been left alone.

**Fix.** The first command after an interrupted one writes the file whose time is noted anew, with the same contents.

**Cost.** One more write after a crash.

**Test.** `TestABackupOfAnInterruptedCommandIsNoticedIfOnlyWhatDiffersIsPutBack` in `internal/authority`.

**Found by** someone whom this entry did not record when it was written.
