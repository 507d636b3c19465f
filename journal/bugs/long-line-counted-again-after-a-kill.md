# A kill could have a followed line that is too long counted twice

Fixed.

**Found by** the developer who fixed [its count at each start](long-line-counted-at-each-start.md). A tester who attacked that fix showed it.

**How it showed.** In an outage the buffer became full amid 24 lines that were too long, and the emitter was killed. After the next start the stream said that 25 entries had been refused. No line was lost or repeated.

**Cause.** The count and the position after the line were spooled in two steps. If the room ended between them, the second waited for as long as the outage lasted. A start after a kill met the line again.

**Fix.** `Host.Move` puts both into one batch. Such a count is never tallied, since the line waits in its file until there is room. We first thought that this needed a change of the spool's format, and it does not.

**Test.** `TestALongLineIsCountedOnceAlthoughAKillComesBeforeItsPosition`.
