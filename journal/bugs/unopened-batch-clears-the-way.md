# A batch that did not open cleared the way for a thief's epoch

Fixed.

**How it showed.** After its memory was copied, a host closes its epoch and saves the next, on four honest servers and three liars. One of the four is away, and the liars deny both. They show a thief's rival of the last batch,
which is one entry longer and does not open, and his next epoch, which starts after that and which one honest server has taken. A rebuild returned his entries as valid at the numbers of the host's. It took no crash and no stale receipt.
It was shown with the real prover, fold and evidence in one process, and not on running servers.

**Found by** a tester who attacked [the fix for awaited rivals](rival-valid-while-holders-are-away.md), with random histories in which the thief's parts are awaited too.

**Cause.** A signed batch that does not open reserves its numbers. The host's checkpoint started among those, so it counted as a claim on the past, which withholds nothing. The thief's checkpoint was then the only one left.

**Fix.** Only numbers that have been accepted count as the past. A checkpoint that starts among reserved ones withholds its epoch, and has those numbers awaited, while its receipts may yet come.
So does one that has receipts, while those numbers are awaited (R21). Neither touches an entry that opens in an earlier epoch.

**Cost.** A thief's checkpoint at the numbers of a missing batch can be `unavailable` where it was `inserted`, until the servers are back. The rule changed in the specification and in both verifiers. No format did.

**Test.** `TestAnUnopenedBatchDoesNotClearTheWayForAThiefsEpoch`, in `rebuild`.
