# Seven liars held a rebuild for longer than its account of waiting

Fixed. [Waits for true shares](waits-for-arriving-shares-have-no-bound.md) are another bug.

**Found by** `TestSchedules`, once it had a limit of 75 s for each rebuild.

**How it showed.** With seven servers taken over, a rebuild of one small host took up to 96 s. It ended, and gave no wrong answer.

**Cause.** There were two, and a trace of every chunk showed both. Such fetches prove epochs again, so the account was hardly charged for them.

1. For each hole, `learnSaved` fetched up to 65 later epochs to learn whether it was saved, and then forgot them.
2. A walk fetched its whole window before it found that it had to begin earlier, and did so each time.

**Fix.** What the later epochs have shown is kept, and from the fifth hole on each is read ahead once. That took the slowest rebuild of seed 119 from 66 s to 26 s.
A walk that has gone back fetches two epochs, then four and so on, until its first has passed the checks. That took seed 52 from 50 s to 21 s.

**What failed.** The limit was lifted for rebuilds with too many liars. A review called that an eased judge, so it is back.
Having `sweep.pass` ask for at most twice as many epochs as the last chunk settled left the trace unchanged, so chunks that end early were a wrong guess.

**Cost.** A walk that has gone back takes a few more round trips.

**Tests.** `TestManyHolesDoNotHaveTheLaterEpochsFetchedForEach` and `TestAWalkThatGoesBackDoesNotFetchItsWindowEachTime`.
