# A hold over an old purge raised the alert for damaged disks

Fixed.

**Found by** an independent tester.

**How it showed.** A quiet hold suspended a purge that was long carried out. All ten servers logged damage and counted it, so the runbook had the operator look for tampering.

**Cause.** A store reads the epochs of a suspended purge again, and took its own holes for damage.

**Fix.** It still marks them as lost, so that it claims none and repair can fetch them. But it counts and logs only losses outside the epochs that it may have punched out.

**Tests.** `TestTheStoreDoesNotVouchForWhatASuspendedPurgeHasPunchedOut` and `TestDamageCountsInAFileThatASuspendedPurgeHasPunched`.
