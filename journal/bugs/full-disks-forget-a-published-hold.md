# `publish` confirms a hold that full disks have not kept

Fixed.

**Found by** an independent tester.

**How it showed.** Another program had filled the data disks. A hold and a revocation were published, and "All ten servers have version 3". After a crash all ten had version 1. The revoked investigator could read, and cuts that were signed before erased the held entry. That breaks promises 34 and 46.

**Cause.** A full server obeys a cluster file from memory, since a purge is how it gets room. We had [chosen to answer Done then](../orders.md), for the sake of purges, and had not weighed holds.

**Fix.** The server still obeys the file, but answers with an error until it has written it, as it does for a sealed hold or a stop. It tries the write again for each publisher. So `publish` counts only servers on which the file outlasts a crash, and says that a hold is not in force. That holds for a `publish` of an earlier release too.

A flag in the status would have needed a new field. Room that is set aside for the file would not help on a read-only disk.

**Cost.** On disks that are full to the last byte, publishing a purge fails unless the purge frees room within `--timeout`. It is carried out all the same.

**Tests.** `TestAServerDoesNotConfirmAClusterFileThatACrashWouldUndo` in `internal/server`.
