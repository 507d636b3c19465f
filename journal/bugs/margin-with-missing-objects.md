# Servers that await their objects count towards the margin

Fixed.

**How it showed.** All ten servers had saved an epoch and moved it to a remote store. Seven then lost their objects, as with one mistyped bucket name in a shared configuration.
No rebuild could return the epoch. Yet all ten said that they were ready, with no stream unsettled, so `status --wait` succeeded, and the runbook allowed replacing a disk of the last three holders.

**Cause.** The status came from the comparison with the peers alone, and three holders are too few to put a stream in doubt. The server knew that it awaited objects, but said so only in its statements.

**Fix.** While an object is missing, the server counts a stream as unsettled until it has gone through all streams, and found that none awaits anything.
It begins that once repair has nothing left to do, and by itself asks its peers whether what is left [was never saved](lost-bucket-is-awaited.md).

**Cost.** After each start or loss, such a server reads its lost segments' indexes once more before `status --wait` succeeds. If it cannot get something, and fewer than seven peers deny having it,
it stays out of the margin until the object is back or its disk is replaced. It asks again every 10 s.

**Test.** `TestAServerThatAwaitsAnObjectIsOutOfTheMargin` and `TestAServerIsBackInTheMarginOnceAllThatItAwaitsIsRepairedOrWasNeverSaved` in `internal/server`.
`TestAServerRestsBeforeItAsksAgainAboutWhatItAwaits` bounds the asking that no question sets off. The tests of the asking that a question sets off turn the other off, and keep their limits.
Where a test used to wait for a server with a missing object to be settled, it now waits for that server to be ready and its repair to be done.

**Found by** someone whom this entry did not record when it was written.
