# A thief's rival is valid while a holder of the host's batch is away

Open.

**How it shows.** A host saves a batch after its memory was copied, on four honest servers and three liars. The liars deny it, and serve a thief's rival that one honest server has taken. While one of the four is away,
a rebuild returns the thief's entries as valid. It [reports `unavailable`](bug-awaited-rival-unreported.md), and once the server is back it reports the fork. What was saved before the theft is not affected.

**Cause.** A rival that does not open cannot be told from one that would fail the checks, so it takes no position from one that passes them.

**Why there is no fix.** Two histories look alike. In the first, the batch that opens is the thief's. In the second it is the host's, three liars show a rival that no honest server has, and a server is away.
For that they need only the header key of the open epoch, so the second history includes batches that were saved before the theft. To hold the batch back would let them keep those from being rebuilt while any server is down,
and break the promise that any four honest holders are enough. With all four holders away the rebuild does not even see that there is a rival.

[A second round](bug-thiefs-receipts-file.md) would tell the two apart, since one honest holder could then show the receipts.

**Test.** `TestAThiefsRivalIsNotValidWhileAHolderOfTheHostsIsAway`, marked as expected to fail.
