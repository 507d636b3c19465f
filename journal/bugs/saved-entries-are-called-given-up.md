# After a crash and an expiry, `emit` gives up entries that had been saved

Open, in part.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a host crashes and stays off until its last entries have expired, its next run says that they are not known to have been saved, and exits with 1. It does so even if the cut shows that they were.

**Shown by.** `TestACutConfirmsNoEntry`, in its case `along its chain`.

**Found by** an independent tester of the exit codes.

**How it showed.** A host crashed, and stayed off until its entries had expired. Its next run said that 870 of them had expired before they could be saved, and exited with 1, in two runs of two.
At 93b3c97c the same run counted them as given up, but exited with 0.

**Cause.** A crash forgets the latest saves. The servers answer the repeated offers with the cut, and the host took everything below a cut for unsaved.

**What is mended.** `emit` no longer says that such entries were never saved.

**What failed.** A cut takes seven servers that hold its checkpoint and, unless it passes over a break, every batch that leads there. So we let a cut at one of the host's own checkpoints stand for the receipts.
That [broke promise 1](cut-confirms-without-receipts.md), and is undone. Comparing only the cut's first number would be wrong too: the entries below it may be a copy's.

**What is left to try.** Count such entries apart, as neither confirmed nor a failure of the run.
