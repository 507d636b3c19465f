# A hundred floods kept a quiet host's large entry waiting

Fixed.

**How it showed.** In the model of `TestFloodsNeverFillTheBacklogOfLogs`, with a hundred floods, a host that had written nothing was refused a record of 40 KiB at 95% of all moments.
It got in only just after a log had been rewritten. Its later entries wait too, since saves go in order. Nothing is lost. It has not been tried with real processes.

**Cause.** [The last quarter of the backlog](floods-fill-the-backlog.md) was only for trickles, of at most 32 KiB at once. Many floods overshoot the other three quarters, and every
larger record was then held back, whoever offers it.

**Fix.** A life that has lately written at most 256 KiB may use half of that quarter for a larger record (`forQuietLives`). Floods overshoot by less than that. Stolen lives that keep quiet
and then all write at once overshoot this second bar by no more, so trickles still have room.

**Cost.** The room that only trickles can use is an eighth of the backlog, where it was a quarter. So about 600 stolen lives could fill it, where 800 could not, until [that was fixed too](stolen-trickles-fill-the-backlog.md). A host that has written more than 256 KiB in the last half minute or so still waits with the floods for its next large entry.
So does a quiet one, if a thief has so many lives that they outrun the disk while each stays quiet.

**Tests.** `TestFloodsLeaveAQuietHostRoomForALargeEntry` and `TestQuietLivesThatAllWriteAtOnceLeaveRoomForTrickles`, in `internal/budget`.

**Found by** someone whom this entry did not record when it was written.
