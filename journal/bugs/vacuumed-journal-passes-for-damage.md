# A journal file that was vacuumed right after its rotation gave a false finding

Fixed.

**Found by** random schedules with the real journald.

**How it showed.** `journalctl --rotate --vacuum-files=1` under a running emitter gave `dropped` and `lost` findings, although every record was in the stream.

**Cause.** A vacuum frees a file's blocks, so the emitter read zeros from the file that it still had open. It did not find its last record, began at the oldest file, and counted all the records of that as damaged.

**A wrong guess.** At first we took the finding for a true one, about a record of journald's own.

**Fix.** A removed file is passed over if its header, as last seen, ends no later than the position. If more was added to it since, the next file's numbers do not go on from the position, and that is noted as before.
A user's new file may have no record yet. Its header has the old file's last number, and if that is the position's, nothing was lost. [One case](needless-loss-after-a-vacuum.md) is a bug of its own.

**Tests.** `TestAFileThatIsVacuumedAfterItWasReadIsNoDamage` and `TestAnEmptyFileShowsWhetherTheOneBeforeItHadMore`.
