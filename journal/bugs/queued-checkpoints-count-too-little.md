# A checkpoint on its way to the disk counted for a fifth of its size

Fixed.

**How it showed.** The model in the budget's tests counts a record in the backlog of logs from when it is let in. A test of the real ledger showed that to be so for shares. But four checkpoints counted as 2 KiB, and then took 12.

**Cause.** `Committer.Unwritten` counted a fixed overhead and a share's bytes, and a checkpoint has no share. So many lives together could overshoot the backlog with checkpoints, [as they once could with trickles](stolen-trickles-fill-the-backlog.md). That has not been tried with real processes.

**Fix.** A queued checkpoint counts as the largest that there can be. What remains between the model and the ledger is one record for each goroutine that has looked at the backlog and not yet queued its record. Nothing waits in between.

**Cost.** None that matters: a checkpoint counts for a little too much until its commit.

**Test.** `TestARecordCountsInTheBacklogFromItsAdmission` in `internal/server/ledger`.

**Found by** a reviewer of the tests, who doubted the model.
