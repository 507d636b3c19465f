# A vacuum of the journal right after a rotation can report a loss that is none

Fixed.

**Fix.** The finding has the cause `gone`. It says that a file was removed before it was known to have ended, and that anything more that it had is missing. That is true of both histories, and it counts no missing record.

**Test.** `TestAVacuumRightAfterAUsersRecordIsNotedAsAFileThatHasGone`.

**What it did at 42feac1f.** If a journal file is rotated and vacuumed between two looks of the emitter, and the last record before that was another user's, a `lost` finding is sealed although no record is missing.

**Cause.** The vacuum empties the file before the emitter has seen where it ends. Only the next file's first number can then show that it had no more, and that skips the numbers of the other user's records.

We did not let those records excuse the skip. After a restart, journald can give one number to records in two files, so a true loss could then go without a finding.
These two histories leave the same files: the system has the numbers 1 and 2, a user 3, and the system's next file 4. Or journald's count also goes back after the user's record, and the vacuumed file gets a 3 of its own.

We worked out a rule that compares the process ids in journald's own records before and after the skip. It would rule out a restart. But with systemd 257 a flush takes the count back too, within one process, so the rule would hide a loss.
The finding now says only that records may be missing.

**Found by** the developer of [the fix for the other false findings of a vacuum](vacuumed-journal-passes-for-damage.md).

**The argument was checked** by an independent tester, by reading. It is no proof. A restart and a flush leave journald's own records, and it is not shown that those are always gone. The rejected rule is faulted only for systemd 257.
A later review adds that journald puts its own records into the system's file, so in the second history they go with the vacuum. A rule for older versions would have to know the writer's version, and was not built.
