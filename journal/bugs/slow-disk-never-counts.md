# With a slow disk, `status --wait` never succeeded under load

Fixed.

**Found by** an independent tester.

**How it showed.** Each sync of three servers took 400 ms longer. They lacked under two seconds of entries, and `status --wait` ran out after 120 s.

**Cause.** The command needed a moment at which no server had any doubt. And a peer's newest batches got 100 ms to arrive, however slow the server's own disk was, so each list left a new doubt.

**Fix.** A server keeps, for each stream, the last time for which that was settled, and states the earliest. The command compares that with its own start. A peer's newest batches also get the time of four syncs more, which spares needless repairs.

**Test.** `TestTheLevelRisesAlthoughEveryViewIsUnsettled` and `TestTheLevelStaysBeforeWhatIsLacking` in `internal/protocol/catchup`, and `TestAWaitCountsAServerThatLacksOnlyWhatWasSavedSince` in `internal/cli/operate`.
