# A rival that starts inside an awaited batch has it called a gap

Fixed.

**Found by** a tester who attacked the last fixes before efb34bfc.

**How it shows.** The host saves batches of 1, 1 and 10 entries on four honest servers, of which one is away. One liar shows only the second of a thief's batches of 9 and 1. The rebuild says `damaged` and `gap` for numbers that are only awaited,
in 12 of 12 scripted histories and in both verifiers. With the server back it is intact.

**Cause.** `split` in `verdict/holes.go` names the numbers before a piece without looking at the awaited pieces that come later in its list. [The fix for equal numbers](rival-hides-an-awaited-batch.md) does not reach them.
The fold also named the numbers before a fork before it had looked at the awaited batches of that fork.

**Fix.** The invariant is that no awaited number is called lost (R20). The fold takes the numbers of all of an epoch's awaited batches before it chooses between any rivals.
Every finding about missing numbers comes from one function, `missingPieces`, which compares each piece with those last of all. So it no longer matters how rivals overlap, in which order they come, or which of them wins.
Random histories then showed numbers of the host's next epoch, which had not been read yet, in the hole before a fork. So all of that hole is awaited if the fork has an awaited rival.
One such case is left, in which [the host has crashed](rival-valid-while-the-epoch-after-a-crash-is-awaited.md).
The specification and both verifiers changed. No format did.

**Cost.** While a server is away, a real loss is `unavailable` too if an awaited rival has any of its numbers. That takes stolen keys, and more than three faults.

**Tests.** `TestARivalThatStartsInsideAnAwaitedBatchDoesNotMakeItAGap`, `TestAForkDoesNotMakeTheNextAwaitedEpochAGap`, and `TestNoAwaitedNumberIsCalledLost` over random histories, in `rebuild`.
