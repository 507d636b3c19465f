# A thief's batch at higher numbers made a gap of what all servers held

Fixed.

**Found by** a tester who attacked [the fix for a fork at higher numbers](fork-at-higher-numbers-cleared-the-way.md) with random histories. That fix did not cause it. It was shown on scripted hosts, with the real prover and evidence, and not on running servers.

**How it showed.** A host crashes, and saves its next epoch on all ten servers. A copy adds two batches to the epoch before, and the servers show only the second.
A rebuild reported the fork from that batch on, and said of the host's saved entries below it that no four servers had them. No entry of the thief's was valid.

**Cause.** The batch and the checkpoint that it runs into are the two branches of that fork, but it was taken to start with the batch. The numbers before it were named before the next epoch had been read.

**Fix.** Such a fork starts at the lower of the two first numbers (R21). The specification and both verifiers changed. No format did.

**A second case.** One of the host's checkpoints is awaited, and two of a thief's fork at higher numbers. The host's next epoch lies before them, and was called a gap too.
The numbers before a fork of checkpoints that has an awaited rival are now `unavailable`, as they already were before a fork of batches.
The case of [an awaited epoch after a crash](rival-valid-while-the-epoch-after-a-crash-is-awaited.md#what-is-fixed) stays as it was.

**Cost.** The same entries are valid. A window of those numbers that was `incomplete` while servers were away can now be `damaged`, as the whole stream was.

**Tests.** `TestAThiefsBatchAtHigherNumbersDoesNotMakeASavedEpochAGap` and `TestAForkOfCheckpointsDoesNotMakeAGapOfWhatFollowsAnAwaitedOne` in `rebuild`.
