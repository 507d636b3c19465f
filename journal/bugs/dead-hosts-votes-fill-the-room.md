# Dead hosts' votes fill the servers' room, and living hosts then fall behind

Open.

**Kind.** Writes can stop.

**Effect.** Each host that dies in an outage and never returns leaves up to some dozens of open votes. Once those are one for each 7 KiB of `--memory-limit`, every host saves only one batch in each round of agreement, and busy ones fall behind.

**What to do.** Watch `open_votes` in `status --json`, and raise `--memory-limit` before it comes near that.

**Breaks.** 40, 41, 70.

**Shown by.** `TestDeadHostsVotesLeaveALivingHostSeveralBatchesAtATime`.

**Found by** an independent tester.

**Evidence.** With 512 MiB, three waves of 2,500 such hosts left 75,000 votes. With syncs of 60 ms, the oldest unsaved entry of four other hosts then aged by 0.8 s each second. With 65,800 votes they saved in under half a second.

**Cause.** `checkMayVote` compares the open votes of all lives with one room, and no time ends a vote.

**What is left to try.** Give each life that is moving some dozens of votes whatever the total is, and leave idle lives' votes on the disk.
