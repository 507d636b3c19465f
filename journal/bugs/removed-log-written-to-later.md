# Lines that were added to a removed log after it was closed left later windows intact

Limit. After `systemctl restart`, the lines are now read. After a kill, a stop and a start, or without systemd, nothing can open the file again, and its loss is a finding.

**Reading on.** A stop sends each removed log to systemd's store of descriptors, and the next start takes it from there by its inode. Under systemd 252 with the shipped unit, a writer's lines came through three restarts, with no further finding.
We keep only a file that was removed under the log's name, or has grown since its rotation. To keep every compressed file would give a false `lost` whenever the store is dropped, as at each reboot.
We send it at the stop, and not at its removal. That would cover a kill, but while systemd holds a file, closing it no longer shows whether it has a writer.
Opening it by `/proc` or by its handle takes privileges that the service does not have. `TestARemovedLogIsReadOnAfterARestartOfTheService` plays systemd's part.

**Otherwise.** Every report now [states that it does not cover](../scope-of-files.md) a file that has no followed name and is not open. A write that fanotify reports is still a finding, with the cause `written-unread`. The guess from inotify's reports is deleted, so without fanotify only the removal and the closing are findings.

**Test.** `TestAWriteToARemovedLogIsNotedAfterARestart`, whose two cases without fanotify get the same answer, and `TestAWriteToALogThatWasRemovedInAStopIsNoted`.

**What it did at 42feac1f.** If a log is removed under its writer and the emitter is then restarted, the writer's further lines are not read. The stop has a `lost` finding. A later window lacks one if all its writes come within two seconds
of another file's leaving that name. Without fanotify, as before Linux 5.13 or in most containers, it also lacks one while a new log of that name is written just as often, or if a pattern's log is gone.

**How it showed.** By the code: a log is removed under a writer that then pauses for ten minutes or more. The follower closed the file with one note, and later windows had none.

**Found by** a review.

**Cause.** Only closing a removed file shows whether it has a writer, and nothing watched it afterwards.

**An earlier fix.** The kernel goes on watching it. A write gives a `lost` note, and the input is unreadable until the writer has closed the file. All watches share one instance of inotify, of which a user has 128.
A later run cannot watch the file, but the kernel reports its writes to its folder, under its last name. A position keeps that name until the next boot, for up to 32 logs.
A write that is reported while no file of that name changes gives a `lost` note.

inotify gives only the name, and merges equal reports, so a write to the new log hid one to the removed log. fanotify also says which file was written to. Each log's folder now has such a mark.
A write under a log's name or a rotated one gives a note if its file neither has that name nor is open. That needs no position, and holds for any number of removed files.

**A wrong guess.** We had held that the packaged emitter cannot call fanotify. Since Linux 5.13 that takes no capability, and only our own unit forbade it.

**Options that lost.** The packaged emitter cannot see other programs' open files. To call the input unreadable until the next boot would be a false alarm as soon as the writer has ended.
An inotify watch on the new log itself does not keep the reports apart, since the folder's comes first and is merged.

**Cost.** The unit allows two more system calls. The kernel queues a report for each write in a log's folder, and merges those of one process and file.

**What that left.** Where fanotify is refused, or the file system has no handles, only inotify watches, and only a log's last removed file.
And a write that is reported around a rotation or a removal is passed over, since its file may still have had the name. So are all after the kernel's queue has overflowed.
