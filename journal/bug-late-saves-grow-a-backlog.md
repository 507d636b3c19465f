# While every save took six seconds, a host's backlog grew

Open for saves that take over seven seconds, and fixed up to that.

**How it showed.** In the model of a host's routes, every save took six seconds, however little was open. After five minutes a batch had waited for over four. A host that began with a backlog
fell further behind even with saves of three seconds, if it had few relays. Nothing is lost until its buffer is full.

**Cause.** The window took all of a save's time for a queue on the link, and so shrank to its least once that was over five seconds. For the same reason a host gave its room at a relay back.
And a host that had gone direct stalled there too, returned to a relay that was just as late, and began again with eight offers each time.

**Fix.** A route's own delay is the time of the last save that waited behind little, or of any quicker one since. The five seconds come on top of that, up to eight in all.
A host that has yet to save the backlog with which it went direct returns only to a relay that is in good time, or clearly quicker than the servers.

**Cost.** One host cannot tell a route's own delay from a queue of other hosts' making. So on an overloaded link that hosts share, they now give way at eight seconds, where they did at five.
A host that has gone direct in an overload stays there until that backlog is saved. With saves of 5.5 s or more it stays for as long as they last. None of this has been measured on a fleet.

**What remains.** After an outage of 40 s, the waits stayed bounded with saves of up to 7 s, at up to 110 s. With 7.5 s they did so only for a host without relays. From 8 s on the window shrinks as before.
That bound is where words cease to be fresh together, and at ten seconds R36 lets nothing be saved. A higher one was not tried, since hosts on a shared link would then fill it until none saves anything.

**Tests.** `TestAHostKeepsPaceAlthoughEverySaveTakesSixSeconds` and `TestAHostLeavesADirectRouteThatFailsForARelayThatIsLate`. `TestAHostKeepsPaceAlthoughEverySaveTakesNineSeconds` is expected to fail.
