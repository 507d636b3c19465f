# A hundred floods keep a quiet host's large entry waiting

Open.

**How it showed.** In the model of `TestFloodsNeverFillTheBacklogOfLogs`, with a hundred floods, a host that had written nothing was refused a record of 40 KiB at 95% of all moments.
It got in only just after a log had been rewritten. Its later entries wait too, since saves go in order. Nothing is lost. It has not been tried with real processes.

**Cause.** [The last quarter of the backlog](bug-floods-fill-the-backlog.md) is only for trickles, of at most 32 KiB at once. Many floods overshoot the other three quarters, and every
larger record is then held back, whoever offers it.

**What was considered.** Any life that has lately written little could be let into the last quarter with one large record. But so could each of some hundreds of stolen lives at one moment, and they would fill it.
The bar has to count what is on its way to the disk, so that floods no longer overshoot.

**Test.** `TestFloodsLeaveAQuietHostRoomForALargeEntry`, in `internal/budget`, is expected to fail.
