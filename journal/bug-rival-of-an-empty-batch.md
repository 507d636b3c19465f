# A thief's rival of an empty batch was valid while a server was away

Fixed.

**How it showed.** A host confirms entries after a batch without any, as it does after each carrier and each close. A thief with a copy of its memory has seven receipts, of which one is stale, for a rival
of the empty batch, with the numbers of those entries. Three liars deny a batch on the way from the one to the others, and one of its four honest holders is away.
The rebuild returned the thief's entries as valid, with no receipts file, and could export the host's apart as `inserted`. This came in with [the second round](bug-thiefs-receipts-file.md), and was shown on scripted histories.

If his receipts file named that rival, the host's next checkpoint was an insertion too for as long as its own receipts were awaited, and his next epoch was valid in its place.

**Found by** a tester who attacked the fix for a thief's receipts file, with random histories.

**Cause.** An empty batch counts as confirmed only if it leads to confirmed entries. With a part of that way awaited it did not, and lost to the rival. The rebuild knew that it might have missed
something only if a batch with entries lacked its receipts.

**Fix.** A contested empty batch keeps the search going to the end of the life. If anything could not be read, every sound batch counts as confirmed, with entries or without (R21).
A checkpoint whose numbers only a file claims, and whose receipts are awaited, is withheld with its rivals.

**Cost.** While something later in the life is awaited, a thief's empty rival forks the host's batch, as one with entries already did.

**Tests.** `TestARivalOfAnEmptyBatchIsNotValidWhileTheHostsWayOnIsAwaited` and `TestAThiefsFileDoesNotBeatACheckpointWhoseReceiptsAreAwaited`.
