# Many stolen grants could take a server past its memory limit

Fixed.

**How it showed.** Forty grants that asked all kinds of question about a thief's fragments took a server to 1,037 of its 512 MiB.

**Cause.** Each grant has places of its own for reads, and the index and the pieces that a read holds are not charged to its connection. So each further grant added at least twelve reads.

**Fix.** All grants together have one read under way for each 10 MiB of the server's memory. The same attack now takes the server to between 160 and 360 MiB.
That bound alone would let stolen grants keep an honest rebuild from reading. So a place that comes free goes to the grant that has fewest.
And a grant with fewer than four reads may end the oldest read of the greediest, if that grant has at least two more and that read has run for a second. A grant with none may do so however few the greediest has.

**Cost.** A server with the least memory has 51 such places, of which one grant can use 34. Two busy rebuilds may wait for each other there, and a third costs the busiest a connection whenever it has hardly any reads and finds no place for 250 ms. An honest rebuild is the busiest itself if enough stolen grants fill the server with fewer reads each.
Against more stolen grants than places, an honest one has about one read at a time, and loses any that takes over a second, so that its rebuild may be `incomplete`. Revoking the grants ends that.

**Tests.** `TestManyGrantsCannotTakeAServerPastItsMemory` in `test`. `TestTheReadsOfManyGrantsFitIntoMemory`, `TestStolenGrantsLeaveAnHonestOneItsReads` and `TestGrantsThatEachHaveSomeReadsWaitForEachOther` in `internal/budget`.

**Found by** someone whom this entry did not record when it was written.
