# A fork at higher numbers made an insertion of the host's next epoch, and a thief's was valid

Fixed.

**Found by** a tester who attacked [the fix for awaited numbers](longer-rival-hides-an-awaited-batch.md) with random histories. The bug is older than that fix. It was shown on scripted hosts, with the real prover and evidence, and not on running servers.

**How it showed.** The host saves on after a theft, on four honest servers and three liars, and one of the four is away. The thief signs two rivals of each other that start some numbers further on, and then a checkpoint of a later epoch.
His entries under that were valid at numbers that the host had saved, and the host's own epoch was called an insertion. The verdict was `damaged`. It took no crash, and the host's receipts file did not always help.

**Cause.** To report a fork, the fold moves its next number up to the fork's start. It then took all lower numbers for accepted. So the host's next checkpoint, which started among them, counted as one that reuses numbers, and withheld nothing.

**Fix.** A checkpoint reuses numbers only if something that was accepted, or that is reserved, has them. The hole remembers its first number, and a checkpoint that starts between that and the fork is one more branch of the fork (R21).
The specification and both verifiers changed. No format did.

**Cost.** A thief's checkpoint at such numbers now takes the host's epoch into the fork, where it was an insertion. He could always do that by starting inside the fork. Nothing from before a theft follows a fork.

**Test.** `TestAForkAtHigherNumbersDoesNotClearTheWayForAThiefsEpoch` in `rebuild`.
