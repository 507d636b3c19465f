# A thief's batch at higher numbers made a gap of what all servers held

Fixed.

**Found by** a tester who attacked [the fix for a fork at higher numbers](bug-fork-at-higher-numbers-cleared-the-way.md) with random histories. That fix did not cause it. It was shown on scripted hosts, with the real prover and evidence, and not on running servers.

**How it showed.** A host crashes, and saves its next epoch on all ten servers. A copy adds two batches to the epoch before, and the servers show only the second.
A rebuild reported the fork from that batch on, and said of the host's saved entries below it that no four servers had them. No entry of the thief's was valid.

**Cause.** The batch and the checkpoint that it runs into are the two branches of that fork, but it was taken to start with the batch. The numbers before it were named before the next epoch had been read.

**Fix.** Such a fork starts at the lower of the two first numbers (R21). The specification and both verifiers changed. No format did.

**What is left.** The numbers before any other fork are still named when the fold comes to it. So they can be called a gap although a later epoch, which is exported apart, has them: if the checkpoint's receipts are [awaited](bug-rival-valid-while-the-epoch-after-a-crash-is-awaited.md), for one.

**Cost.** The same entries are valid. A window of those numbers that was `incomplete` while servers were away can now be `damaged`, as the whole stream was.

**Test.** `TestAThiefsBatchAtHigherNumbersDoesNotMakeASavedEpochAGap` in `rebuild`.
