# A mapped log that is rewritten to the same length in a stop is not always read again

Open. Part of it is fixed.

**Kind.** Lines can be lost before they are sealed.

**Effect.** If a mapped log gets other lines of the same number and length and is closed, all while the emitter is down, those may not be sealed. There is a `cut` finding, and the lines are still in the log.

**What to do.** After a `cut` finding, copy the log from the host.

**Shown by.** `TestAMappedLogThatIsRewrittenAndClosedInAStopIsReadAgain`, in its case `in-place`.

**Found by** an independent tester.

**Evidence.** It showed twice on the programs. Those of 77ee9e86 do not have it, since they read every closed mapped log again.

**Cause.** Since [an earlier fix](mapped-log-is-sealed-twice.md), a start takes such a log for one whose writer has only cut its padding off.

**Fix.** At a clean stop, the position of a log that ends in NULs says where its first block is on the disk. A start that finds another block reads the log again, with a `cut`.
On ext4, a log that was only closed kept its block in 80 tries of 80, and one that was emptied and filled again got another in 120 of 120.
That holds for a log that is sized by `ftruncate`. An independent tester sized one by `fallocate`, and it got the same block in 5 tries of 5, so its new lines were not read. No test has that case. Other file systems are left out: those that copy on a write move the block of an honest log, and we could try no other.

**Cost.** Such a position has 88 bytes, which earlier releases refuse. If `e4defrag` moves a mapped log during a stop, that is sealed again, with a `cut`.

**What is left.** ext4 may give the same block out again, and a rewriting in place keeps it. These two histories then leave the same spool and the same log:

1. The emitter reads the lines B of a mapped log, and stops. The writer cuts its padding off.
2. It reads other lines A of the same length, and stops. The writer puts B in their place, and cuts its padding off.

The spools must be the same, [as for any log](rewritten-lines-are-not-read.md). So to read B in the second history is to seal the whole log twice in the first, with a false `cut`.
We did not undo the earlier fix, since the first history is an ordinary reboot, and the second takes a coincidence and has a true finding. An independent tester found this argument sound.
We weighed it again when [a start came to need a proof](../continuity.md). That rule asks for a finding, which this has. Only the lines stay unread, and no sign is left to try that a thief could not use too.
