# After a crash and an expiry, `emit` said that saved entries were never saved

Fixed.

**Found by** an independent tester of the exit codes.

**How it showed.** A host crashed, and stayed off until its entries had expired. Its next run said that 870 of them had expired before they could be saved, and exited with 1, in two runs of two.
At 93b3c97c the same run counted them as given up, but exited with 0.

**Cause.** A crash forgets the latest saves. The servers answer the repeated offers with the cut, and the host took everything below a cut for unsaved.

**Fix.** A cut takes seven servers that hold its checkpoint and, unless it passes over a break, every batch that leads there. So a cut at one of the host's own checkpoints stands for the receipts, and those entries count as saved.
Under any other cut the host cannot know. It gives them up as before, but now says that they are not known to have been saved.

Comparing only the cut's first number would have been simpler, and wrong: the entries below it may be a copy's.

**Cost.** None. It runs only when a server shows a cut.

**Test.** `TestACutAtTheHostsOwnCheckpointShowsThatItsEntriesWereSaved`.
