# While every save took six seconds, a host's backlog grew

Open for saves that take over seven seconds, or over four with large batches, and fixed up to that.

**How it showed.** In the model of a host's routes, every save took six seconds, however little was open. After five minutes a batch had waited for over four. A host that began with a backlog
fell further behind even with saves of three seconds, if it had few relays. Nothing is lost until its buffer is full.

**Cause.** The window took all of a save's time for a queue on the link, and so shrank to its least once that was over five seconds. For the same reason a host gave its room at a relay back.
And a host that had gone direct stalled there too, returned to a relay that was just as late, and began again with eight offers each time.

**Fix.** A route's own delay is the time of the last save that waited behind little, or of any quicker one since. The five seconds come on top of that, up to eight in all.
A host that has yet to save the backlog with which it went direct returns only to a relay that is in good time, or clearly quicker than the servers.

The first version had two faults. It learnt no delay from a batch that is larger than the least window, so one of 100 KiB went alone for ever once saves took three seconds. Now any offer that goes alone shows the delay.
And on a link of 4 or 5 KiB a second it gave the whole first window back again and again, which made queues of 16 s. Now a smaller window is only sure to grow by one offer at a time.
With batches of 24 KiB, that one offer still makes a queue of 13 s on such a link.

**Cost.** One host cannot tell a route's own delay from a queue of other hosts' making. So on an overloaded link that hosts share, they now give way at eight seconds, where they did at five.
A host that has gone direct in an overload stays there until that backlog is saved. With saves of 5.5 s or more it stays for as long as they last. None of this has been measured on a fleet.

**What remains.** After an outage of 40 s, the waits stayed bounded with saves of up to 7 s, at up to 110 s. With 7.5 s they did so only for a host without relays. From 8 s on the window shrinks as before.
That bound is where words cease to be fresh together, and at ten seconds R36 lets nothing be saved. A higher one was not tried, since hosts on a shared link would then fill it until none saves anything.

Those figures are for small batches. A window holds whole batches, and one that goes alone and takes over four seconds may have spent them on the link, so no second is added.
After an outage, batches of 40 KiB or more then go one at a time. Those of 12 or 20 KiB keep pace with saves of six seconds, and not of seven.

**Tests.** `TestAHostWithLargeBatchesKeepsPaceAlthoughSavesAreLate`, `TestAHostDoesNotOverfillTheSlowestLinksAgainAndAgain`, `TestAHostKeepsPaceAlthoughEverySaveTakesSixSeconds` and `TestAHostLeavesADirectRouteThatFailsForARelayThatIsLate`. `TestAHostKeepsPaceAlthoughEverySaveTakesNineSeconds` and
`TestAHostWithLargeBatchesKeepsPaceAlthoughEverySaveTakesFiveSeconds` are expected to fail.

**Found by** someone whom this entry did not record when it was written.
