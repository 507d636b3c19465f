# A restored host goes on, and its stream is damaged for good

Fixed.

**Found by** an independent tester.

**How it showed.** A running emitter was copied, as by a snapshot, and then stopped cleanly with no further entry. The copy was put back, saved entries and exited with 0. Every reader then said `damaged`, since "a batch or an epoch without entries" was missing. Nothing was missing: there was one batch too many. That breaks promise 33.

**Cause.** The original's stop takes no number, so it is no rival of the copy's next checkpoint, which leaves it out.

**Fix.** A server casts no vote for a checkpoint that leaves out a batch which it holds, and refuses it as it would a rival. The copy then stops by R7, before it has saved anything, and the stream stays `intact`.

The test for rivals is unchanged. Rebuilds rest on it (R21), and stores can hold such pairs already, both agreed. To withhold a vote is always safe.
[We had rejected this before](empty-batch-ends-a-window.md), since a thief's empty batch can then stop a crashed host. But with the same keys he can stop it by one entry.

The batch can still come second, if two copies run side by side. So the finding now names both causes.

The copy could instead have asked the servers at each start. That costs every start a round trip to seven of them, and would not help hosts of earlier releases.

**Cost.** A checkpoint whose last batch is empty and not yet stored takes a look at 32 fingerprints. A copy that leaves out more than 32 empty batches of an epoch that was not closed is not noticed, but a quiet host seals far fewer in an epoch.

**Tests.** `TestACheckpointThatLeavesOutAnEmptyBatchGetsNoVote` and `TestACheckpointThatFollowsAMissedEmptyBatchGetsAVote` in `internal/server`. In `TestAThiefWhoLeavesOutAnEmptyBatchDamagesTheWindow` the thief's checkpoint now comes before the host's batch, since it would otherwise be refused. The servers end up with the same records, and its checks are unchanged.
