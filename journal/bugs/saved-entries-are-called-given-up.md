# After a crash and an expiry, `emit` gave up entries that had been saved

Fixed.

**Found by** an independent tester of the exit codes.

**How it showed.** A host crashed, and stayed off until its entries had expired. Its next run said that 870 of them had expired before they could be saved, and exited with 1, in two runs of two.
At 93b3c97c the same run counted them as given up, but exited with 0.

**Cause.** A crash forgets the latest saves. The servers answer the repeated offers with the cut, and the host took everything below a cut for unsaved.

**Fix.** If the cut is at one of the host's own checkpoints, and has passed over no break, the entries of earlier runs below it count as `expired_on_servers`. They do not fail the run.
Nothing confirms them: they stay out of `saved_through`, and an HTTP client that repeats them gets no 200. What the run itself has accepted is still given up, since its exit code 0 would confirm that.

**What failed.** A cut takes seven servers that hold its checkpoint and, unless it passes over a break, every batch that leads there. So we let a cut at one of the host's own checkpoints stand for the receipts.
That [broke promise 1](cut-confirms-without-receipts.md), and is undone. Comparing only the cut's first number would be wrong too: the entries below it may be a copy's.

**Tests.** `TestACutConfirmsNoEntry`, in its case `along its chain`, and `TestARunGivesUpItsOwnEntriesWhateverTheCutShows`.
