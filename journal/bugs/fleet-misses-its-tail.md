# The whole fleet's slowest saves miss their target

Open.

**Kind.** Writes can stop.

**Effect.** With 40,000 hosts and three servers out, the slowest saves take [several times 250 ms](../../docs/performance.md). Behind one slow server, backlogs grow until hosts refuse entries.

**What to do.** Bring the absent servers back, and give the hosts large buffers.

**Breaks.** 40, 52.

**Shown by.** No marked test, since it takes the whole fleet. `BenchmarkFleet` and the runs in [where the time goes](../where-the-time-goes.md) have the figures.

**Found by** the runs of the whole fleet.

**Cause.** The slowest of the seven sets the pace of every save, and [a backlog counts twice at each new epoch](../room-for-each-host.md).

**What is left to try.** Send a checkpoint's receipts ahead of the backlog.
