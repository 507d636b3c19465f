# A server deletes what its disk has failed to read for two minutes

Fixed.

**How it showed.** The reads of one log failed in eight rewrites, while writes succeeded. The log was then deleted, although all its bytes could be read again afterwards.

**Cause.** A bad sector and a long fault look alike for as long as they last. Waiting for ever would let one bad sector fill the backlog and stop all writes, so the rewrite went on, and removed its source as always.

**Fix.** The rewrite, or merge, still goes on, but first writes a note that keeps the old file. The store tries that file again every five minutes, and appends what it lacks and can read.
It removes the file only when each wanted record of it is held in another, which it checks by hashes, so that a rival cannot stand in for one.

**Cost.** A new file, `segments/STEM.kept`. A file with a bad sector takes its room twice until repair has brought the rest. If the sector is in a segment's index, or holds a batch that no peer can supply,
the file stays until it can be read or the operator deletes it. In the first case that is so even after all in it has expired. The log names the file.

**Test.** `TestAFileThatCanBeReadAgainAfterALongFaultHasLostNothing`, `TestAKeptFileOutlastsRestartsAndIsTakenBackWhileTheStoreRuns` and `TestAKeptFileGoesOnceItsOwnRecordsAreRepaired` in `internal/server/store`.
`TestFailingEveryStepOfKeepingAFileLosesNothing` there fails or crashes each step of it.

**Found by** someone whom this entry did not record when it was written.
