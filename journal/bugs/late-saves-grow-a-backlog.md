# While every message takes over eight seconds, a host's backlog grows

Fixed. [Receipts of a marked epoch do not expire](../secured-receipts.md), so its window has no cap of eight seconds. The rest of this entry is from before that, and still describes
a cluster that has not switched to agreement. A route [still has at most 4 MiB open](busy-host-falls-behind-slow-saves.md), or 128 batches at a relay.

**Effect.** While even a small message takes over eight seconds to the servers and back, or over four with large batches, a host's backlog can grow. So it can if it writes more than about 2 MiB in the time of one save.

**Breaks.** 40, 41.

**Shown by.** `TestAHostKeepsPaceAlthoughEverySaveTakesNineSeconds`, `TestAHostWithLargeBatchesKeepsPaceAlthoughEverySaveTakesFiveSeconds`.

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

**On real processes.** The promise check broke promise 40 once in this way (`holes`, seed 9401, at fdb66965). Two hosts confirmed nothing for 42 s and 82 s, mostly while all servers and relays were honest.
Other work shared the machine and its disk. The syncs were not timed, but the record points to the disk, and not to the processors or the routes:

- From 97 s to 157 s, `status` took 0.23 s at the median and a rebuild of one host 0.63 s. Both were quicker than earlier in the run.
- `rebuild --all` syncs the whole file system. Three of them, begun at 83 s, 107 s and 131 s, had read their entries within seconds, and all ended at 159.1 s or 159.2 s. By then saves again took under half a second.
- In that minute another host's RELP client waited 4 to 16 s for its confirmations. Both hosts went on delivering: a rebuild of one grew from 435 entries to 602, and of the other from 28 to 33.
- Those two had only HTTP and OTLP clients. A request gets 503 once anything has been unsaved for 5 s, and later ones get 429. So such a client sees no confirmation while saves take that long, although what was taken is saved.

For the first 14 s of the longer gap both relays dropped that host's batches, and it then called the servers.

We then played relays that drop, and afterwards honest ones, with all data in memory and a delay in each `fdatasync` of the product for 73 s. There was one run with each delay, at 39442db4.

| Each sync takes | Longest time without a confirmation | Promise 40 |
|---|---|---|
| 1 s | 19 s | held |
| 3 s | 81 s, for hosts with only HTTP or OTLP clients | broken |

With 3 s, `status` stayed quick, and the RELP requests that were answered took 8 to 18 s. A host with five inputs fell 47 s behind, and confirmed nothing for 58 s, over RELP either. All hosts confirmed again within 6 s of the delay's end. A save waits for the host's sync and then for the servers', and each can wait behind an earlier one.
We left the 5 s alone. OpenTelemetry's exporters give up after 10 s and send again, so a longer wait would put more copies into the spool, and would still not cover such saves.

**Tests.** `TestAHostWithLargeBatchesKeepsPaceAlthoughSavesAreLate`, `TestAHostDoesNotOverfillTheSlowestLinksAgainAndAgain`, `TestAHostKeepsPaceAlthoughEverySaveTakesSixSeconds` and `TestAHostLeavesADirectRouteThatFailsForARelayThatIsLate`. `TestAHostKeepsPaceAlthoughEverySaveTakesNineSeconds` and
`TestAHostWithLargeBatchesKeepsPaceAlthoughEverySaveTakesFiveSeconds` failed until R41.

**Found by** someone whom this entry did not record when it was written.
