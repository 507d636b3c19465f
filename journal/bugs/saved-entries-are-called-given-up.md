# After a crash and an expiry, `emit` says that saved entries were never saved

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a host crashes and stays off until those entries have expired, its next run says that they expired before they could be saved, and exits with 1. They may have been saved. Later runs exit with 0.

**Shown by.** No marked test yet.

**How it showed.** In two runs of two. That the 870 entries had been saved is inferred from the cut, which follows only an unbroken chain. At 93b3c97c the same run counted them as given up, but exited with 0.

**Cause.** A crash forgets the latest saves, and the exit code takes all that was given up for unsaved.

**What is left to try.** Counting as saved what lies below a cut that names the host's own checkpoint, and has passed over nothing.

**Found by** an independent tester of the exit codes.
