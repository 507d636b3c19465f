# The trickles of many hundreds of stolen lives filled the backlog of logs

Fixed.

**How it showed.** Stolen lives write large records whenever they may, and trickles otherwise. In the model of the budget's tests, 600 or 800 of them filled the backlog,
and an honest trickle was refused at 1 to 4% of all moments. It is offered again, so nothing was lost. This has not been tried with real processes.

**Cause.** A life is held back once it has lately written half of what is left. Each of many lives has written little, so they stop only a megabyte before the end.
But up to two commits were on their way to the disk by then, and were not counted. Nor was the record that was being judged.

**Fix.** A record counts in the backlog from when it is queued (`Committer.Unwritten`), and the backlog is looked up for each record, where it was for each burst. A trickle counts as written
when it is judged. So what a stolen life leaves is at least twice what it had written, and one more such record.

**Cost.** Each record takes one more atomic addition and a look at the store's logs, which has not been measured. Floods are held back up to two commits sooner.
Lives that together outrun the disk still share it evenly, so an honest one that writes about as much as each thief is slowed with them. In the model, one that writes 10 kB a second
is never refused among 1,400 stolen lives, and one that writes 200 bytes a second is never refused among 4,000.

**Tests.** `TestTricklesOnTheirWayToTheDiskCountInItsBacklog` in `internal/server/ledger`, and `TestFloodsThatAlsoTrickleLeaveRoomForAnHonestTrickle` in `internal/budget`.
The second is a model, which now counts a record when the ledger does.

**Found by** someone whom this entry did not record when it was written.
