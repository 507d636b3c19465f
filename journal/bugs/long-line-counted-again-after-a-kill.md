# A kill can have a followed line that is too long counted twice

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A kill can have a followed line that is too long counted twice, above all if the buffer has just become full. The count of refused entries is then one too high.

**Shown by.** `TestALongLineIsCountedOnceAlthoughAKillComesBeforeItsPosition`.

**Found by** the developer who fixed [its count at each start](long-line-counted-at-each-start.md). A tester who attacked that fix showed it.

**How it showed.** In an outage the buffer became full amid 24 lines that were too long, and the emitter was killed. After the next start the stream said that 25 entries had been refused. No line was lost or repeated.

**Cause.** The count and the position after the line are spooled in two steps. If the room ends between them, the second waits for as long as the outage lasts. A start after a kill meets the line again.

**Why it is open.** No fix was built. The other order could lose the count, which is worse. To keep both in one step, a count that is kept without room would have to carry its position, and that changes the spool's format.

**Test.** `TestALongLineIsCountedOnceAlthoughAKillComesBeforeItsPosition`, which is expected to fail.

**In detail.** A kill can have [a followed line that is too long counted twice](long-line-counted-again-after-a-kill.md), above all if the buffer has just become full. No line is lost. (`TestALongLineIsCountedOnceAlthoughAKillComesBeforeItsPosition`)
