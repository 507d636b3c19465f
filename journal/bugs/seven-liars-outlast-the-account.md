# Seven liars hold a rebuild for longer than its account of waiting

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** With seven servers taken over, a rebuild of a window can fetch it anew each time that it has to begin earlier. One small host took 50 s, and a larger one can take longer. It ends, and gives no wrong answer.

**Breaks.** 43.

**Shown by.** `TestAWalkThatGoesBackDoesNotFetchItsWindowEachTime`.

**Found by** `TestSchedules`, once it had a limit of 75 s for each rebuild.

**Cause.** There were two, and a trace of every chunk showed both. Such fetches prove epochs again, so the account is hardly charged for them.

1. For each hole, `learnSaved` fetched up to 65 later epochs to learn whether it was saved, and then forgot them. That took up to 96 s, and is fixed.
2. A walk fetches its whole window before it finds that it must begin earlier. It goes back twice as far each time.

**Fix of the first.** What those epochs have shown is kept, and from the fifth hole on each is read ahead once. In `TestManyHolesDoNotHaveTheLaterEpochsFetchedForEach` an epoch is fetched up to 7 times, and not 34.
The slowest rebuild of seed 119 fell from 66 s to 26 s.

**What was tried.** The limit was lifted for rebuilds with too many liars. A review called that an eased judge, so it is back.
Having `sweep.pass` ask for at most twice as many epochs as the last chunk settled left the trace unchanged, so chunks that end early were a wrong guess.

**What is left to try.** After a rewind, fetch only a few epochs until the first has passed its checks.
