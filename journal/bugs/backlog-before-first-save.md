# A flood's backlog had no bound until a run's first save

Fixed.

**How it showed.** `TestAFloodOverASlowLinkLeavesOnlyAShortBacklog` failed once under the race detector: "23261988 bytes are unsaved", where 20 MiB are allowed.

**Cause.** The gauge that keeps one input from delaying the others (R27) steps aside in an outage, which it dates from the last moment at which something was saved or nothing waited.
A run begins with its checkpoint unsaved, so there was no such moment, and the gauge saw an outage that had begun in the year 1. A flood was then bounded only by the buffer.
The test fails if the flood has 20 MiB sealed before the first receipts come.

That test did not fail again in about 225 runs under the race detector on four cores, where the flood starves too. But in 62 of them that shared their process with six clusters, the backlog
grew with the wait for the first save, up to 16 MiB, and never passed 6 MiB after it. With the fix, 35 such runs had at most 4 MiB before the first save and 6 after.

**Fix.** An outage is dated from the gauge's first look at the earliest (`backlogGauge.look`). A run that inherits a long backlog is taken to begin in an outage, as far as inputs that cannot wait are concerned, so they lose nothing by a restart.

**Cost.** A run that begins in an outage now treats it like any other: beyond 4 MiB of backlog, a loud input that can wait does so for up to 10 s.

**Test.** `TestAFloodLeavesOnlyAShortBacklogBeforeTheFirstSave`, in `emitter`, and `TestARestartInAnOutageCostsAnInputThatCannotWaitNothing`, in `internal/host/batching`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
