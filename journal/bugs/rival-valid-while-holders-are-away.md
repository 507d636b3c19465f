# A thief's rival was valid while a holder of the host's batch was away

Fixed. [One history is left](rival-valid-while-the-epoch-after-a-crash-is-awaited.md), in which the host has crashed. [Another](unopened-batch-clears-the-way.md) was found and fixed later.

**How it showed.** A host saves a batch after its memory was copied, on four honest servers and three liars. The liars deny it, and serve a thief's rival that one honest server has taken. While one of the four was away,
a rebuild returned the thief's entries as valid. It [reported `unavailable`](awaited-rival-unreported.md), and once the server was back it reported the fork. The same happened if the thief's rival was a checkpoint with a stale receipt.

**Found by** a developer who attacked the rule for rivals. A reviewer found the gap in the argument that it had no fix.

**Cause.** A rival that did not open took no position from one that did. The header key alone signs a rival of any batch of the open epoch, so liars could otherwise have kept what was saved before the theft from being rebuilt.

**Fix.** The invariant is that an entry is valid only if nothing else that may have been saved has its number, whether that opens or not (R21). Each header now has a stamp: a MAC over all its other fields, under a key from
the batch ratchet that is erased when the batch is signed. A rebuild checks it with the epoch secret alone. A thief cannot stamp a header for a position from before the theft, and the stamp covers the root, so he cannot move the true one.
An awaited rival with a good stamp withholds the rest of its epoch, which is `unavailable` and exported apart. One with a bad stamp withholds nothing of that epoch.
Rival checkpoints and later epochs need no stamp, since they all come after the theft. They are withheld too while a rival, or its receipts, may yet come.

Only signed headers count, so a copy that an honest server holds unsigned changes nothing, and liars can withhold nothing of a host whose keys were not copied. Three servers lack the secret, so to them a stamp is a random number.
With fewer than seven servers a rebuild may see no holder of the host's batch at all. It then returns what opens, as it must if any four are to be enough, and is `incomplete`.

**Cost.** A header has 143 bytes instead of 135. Each share takes 8 bytes more on the wire (205 besides its data, where it took 197) and on each server's disk. Sealing a batch takes one more hash and one more MAC, and a rebuild checks stamps only of awaited batches.
While a server is away, a thief and three liars can make what the host saves after the theft wait for it. The liars can [be the ones that are away, and stay so](silent-liars-withhold-after-a-theft.md). The host's receipts file [ends that wait](awaited-checkpoint-beats-the-file.md).
The formats are now version 2: labels, the TLS protocol name, the cluster file and the evidence. Nothing converts a cluster of version 1. Its cluster file and its bundles are refused with an error that names the format.

**Tests.** In `rebuild`: `TestAThiefsRivalIsNotValidWhileAHolderOfTheHostsIsAway`, `TestAThiefsBatchIsNotValidAtTheNumbersOfAnAwaitedOneBeforeIt`, `TestAThiefsEpochIsNotValidWhileTheHostsReceiptsAreAwaited`,
`TestNoCopyIsValidAtTheNumbersOfWhatIsAwaited`, `TestNoAwaitedRivalWithholdsWhatWasSavedBeforeTheTheft` and `TestTheFirstFormatIsRefusedByName`. `TestSigningErasesTheStampKey` in `internal/protocol/chain`.
One line of `TestACopyCannotDisplaceTheEpochAfterACrash` had pinned the unsound answer, and now demands that the epoch is withheld.
