# Two kinds of restore were not noticed

Fixed.

**How it showed.** A backup was put back by a tool that copies only what differs, and only the cluster file had changed. The authority then began a life that a forgotten order had revoked already.
And a backup that was made after a killed `enroll` was never known for one, so a life's number was given out twice.

**Cause.** The authority noted only the register's time of change, and noted none while it replaced the register.

**Fix.** It notes the cluster file's as well. It replaces one of the two at a time, so the other's time is always noted, and [the next command outdates that](interrupted-backup-put-back-in-part.md).

**Cost.** Each new cluster file takes two more small files' syncs. A `cluster.json` that is put into the folder by hand counts as a restore, and so does a `standing.json` of the earlier form.

**Tests.** `TestARestoreOfTheClusterFileAloneIsNoticed` and `TestABackupOfAnInterruptedCommandIsNoticed` in `internal/authority`.

**Found by** someone whom this entry did not record when it was written.
