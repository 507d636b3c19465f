# The kernel's drops of datagrams were reported thousands of entries from their hole

Fixed.

**How it showed.** The emitter was paused for under two seconds. 4,670 datagrams were missing at entry 6,632, and the findings stood at 3,149 and 10,079.

**Cause.** The kernel's count was read once a second, and sealed at once. The datagrams from before the hole were then still in the socket's queue, or those after it were sealed already.

**Fix.** With `SO_RXQ_OVFL`, each datagram brings the count that stood when it joined the queue, and any rise is sealed before it. Drops that no datagram follows are sealed once the queue is empty. One goroutine does both.

**Cost.** One more system call each time that the queue runs empty.

**Test.** `TestTheKernelsDropsStandAtTheirHoles`.

**Found by** an independent tester.
