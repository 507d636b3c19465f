# A server that has lost its bucket waits on while three peers are faulty

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server that has lost a bucket with an unsaved batch in it awaits that batch for as long as three peers are down, lie, or had it too. Meanwhile its statements about that host do not count.

**What to do.** Bring one of the three peers back.

**Breaks.** 42.

**Shown by.** `TestALostUnsavedBatchSilencesNoServerWhileThreePeersAreDown`.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs. `TestAServerGoesOnAwaitingWhatFourMayHaveHeld` demands the wait where the batch may have been saved.

**Cause.** Only [seven denials](lost-bucket-is-awaited.md) prove that a batch was never saved.

**What is left to try.** The server must not deny the batch. Its statement could name what it has lost, and count for all else. No fix has been tried.
