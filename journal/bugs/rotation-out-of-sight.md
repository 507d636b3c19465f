# A rotation during a stop or a pause could hide a file without a note

Fixed.

**How it showed.** An empty log got lines during a stop, and `copytruncate` took them to an `olddir`, to `app.1.log`, or to a compressed file beside a link's target.
Or, in a pause, a new log was rotated into an `olddir`, a link to a folder moved twice, or a log was rotated twice in a folder that cannot be listed. Each rebuild was intact.

**Found by** an independent tester.

**Cause.** A follower learnt where rotated files go only from where its open file had gone. Here it had none, or that had not moved.

**Fix.** After a stop or a late look, if the log has changed in such a way, the follower searches the folders nearby for new files that are named like its own and that nobody reads.
One such file gives a note. It is not read, since a name does not prove whose lines it has. In a folder that cannot be listed, the rotation itself gives the note.
Files that had the name in a watched folder [are reported by the kernel](log-made-and-removed-unseen.md).

**What failed.** The first search took the files of a neighbouring folder's log for traces whenever that log's name was free. `TestHistoriesOfFollowedLogs` showed it.
A note for every empty log that has grown during a stop would be a false alarm in plain use.
Two rotations within a quarter of a second, in a folder that cannot be listed, still hid a file, since no look was late. Counted names such as `app.log.1` are now tried there one by one.

**Cost.** A copy that goes further away, or to another name, is still [like none](line-cut-off-unseen.md).

**Test.** `TestARotationOutOfSightIsReportedByTheKernelOrNotCovered` and `TestTwoQuickRotationsInAFolderThatCannotBeListedLoseNoLine`.

**Later.** The search of the folders nearby gave false findings, missed true losses, and [is deleted](../scope-of-files.md). In a stop, each of these histories [is a finding](../continuity.md) without it.
