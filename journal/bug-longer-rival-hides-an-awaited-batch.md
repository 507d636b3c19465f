# A rival that starts inside an awaited batch has it called a gap

Open. No test shows it yet.

**Found by** a tester who attacked the last fixes before efb34bfc.

**How it shows.** The host saves batches of 1, 1 and 10 entries on four honest servers, of which one is away. One liar shows only the second of a thief's batches of 9 and 1. The rebuild says `damaged` and `gap` for numbers that are only awaited,
in 12 of 12 scripted histories and in both verifiers. With the server back it is intact.

**Cause.** `split` in `verdict/holes.go` names the numbers before a piece without looking at the awaited pieces that come later in its list. [The fix for equal numbers](bug-rival-hides-an-awaited-batch.md) does not reach them. No fix has been tried.
