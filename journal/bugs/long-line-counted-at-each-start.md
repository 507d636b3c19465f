# Without room, a followed line that is too long was counted again at each start

Fixed.

**Found by** a tester of the inputs.

**How it showed.** The spool's disk was full during an outage, and a followed log got one line of 2 MiB. After six runs that were killed and one with room, the stream said that seven entries had been refused. A full buffer and one kill made it two.

**Cause.** A count of refusals is kept [even without room](refusals-without-room.md). The position after the line is not, so the next start met the line again.

**Fix.** The line waits, as any other would, until a position can be spooled.

**Cost.** One more position for each such line. That went with the fix for [a kill between the count and the position](long-line-counted-again-after-a-kill.md).

**Test.** `TestALongLineThatComesWithoutRoomForAPositionIsCountedOnce`. The case with the full disk was repeated by hand, and gave a count of one.
