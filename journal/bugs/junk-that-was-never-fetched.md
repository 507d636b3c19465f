# Repair called batches junk that it had not asked for

Fixed.

**How it showed.** Both ways were found by reading, and then shown by tests. In each a server lacked a saved batch, and counted towards the margin.

1. An epoch had failed its checks. Its host then saved more in it, and the old verdict covered that too, until the next pass.
2. A second try first fetches only the checkpoints, and stops if none passes. It asked only the peers that showed a checkpoint which
   the server lacked. If that was a thief's, which three liars would not serve, no try ever again asked the holders of the saved batch.

**Cause.** A verdict was taken for more than had been read.

**Fix.** A verdict of junk holds for one peer's epoch only while that peer's list shows no more of it. The short try is made only if it asks every peer that
has something wanted, and an answer that is cut counts as none.

**Cost.** A stream with junk keeps a server out of the margin for up to a minute after each change to that stretch.

**Tests.** `TestWhatThePeersHaveGotSinceAFailureIsNotJunk`, `TestACheckpointThatNobodyServesDoesNotHideASavedBatch`.
