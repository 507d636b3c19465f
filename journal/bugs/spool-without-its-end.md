# A spool that had lost its end started without a word

Fixed.

**How it showed.** `emit` exited with 75, and the spool's newest file was removed. The next start logged nothing, used the numbers again and exited with 0. 5,671 accepted entries were gone.

**Cause.** The log showed a loss only by a later record, so any loss at its end passed for a group that a crash had torn.

**Fix.** Each stream has a *reach* in the file `tallies`: the number after its last spooled entry. It is written after each sync of the log, so no crash leaves it ahead.
A start that finds it ahead names the missing entries and refuses, as it does for any other missing part. With the file put back, it starts.

The tester proposed to put the last file's number and size into the state. That cannot say which entries are gone, and would end a life for the loss of records that are all saved.
To go on with a note was no option either: servers may hold the lost batches, and the host would then be its own rival.

**Cost.** One write of 32 bytes to the page cache for each batch with entries, and one sync at a stop. After a power cut the reach is as old as the kernel's last writeback. The stream shows a crash there in any case.

**Test.** `TestASpoolThatHasLostItsEndNamesTheEntriesAndDoesNotStart`.

**Found by** an independent tester.
