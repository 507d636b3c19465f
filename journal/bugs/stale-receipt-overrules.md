# A thief's stale receipt overrules what a host saves after the theft

Fixed.

**How it showed.** A host's memory is copied. The thief has one server sign a checkpoint that takes the host's next numbers, and waits until that server has a new disk. Three liars and three honest servers
then sign it too, while the other four and the liars save the host's batch. A rebuild called that batch inserted, and returned the thief's entries as valid at its numbers.

**Cause.** A saved checkpoint overruled a batch that takes its numbers (R21). An honest host counts no stale receipt (R36), but nothing in seven receipts shows that to a rebuild.
So this history [looks like](../../docs/threat-model.md#a-thief-on-a-host) the one for which the rule was made, in which the host crashes and saves the checkpoint, and the thief adds the batch.

**Fix.** The invariant is that an entry is valid only if nothing else that may have been saved has its number. A sound batch and a saved checkpoint that claim the same numbers are now a fork, and both are exported apart.
The checkpoint overrules the batch only if that fails the checks, or if the host's receipts file descends from the checkpoint. If servers that are away could still supply the batch, the rebuild says `unavailable` there.
Of several saved checkpoints the one that starts lowest counts. Two more ways to the same wrong answer were closed with it: [a later epoch](later-epoch-takes-a-forks-numbers.md), and [a search that ended early](first-receipts-end-the-search.md).

**Cost.** In the other history the host's epoch after the crash was valid, and is now in the fork unless the rebuild has the host's receipts file. That takes a copy of the host's memory from before the crash,
an honest server that lacks the next checkpoint, and three more that serve the copy's batch. With those, the thief could already fork any batch of the open epoch. Nothing that was saved before the theft is affected.
The rule changed in the specification and in both verifiers. No format did.

**Tests.** `TestAStaleReceiptDoesNotOverruleWhatAHostSavesLater`, `TestASavedCheckpointDoesNotOverruleABatchThatMayHaveBeenSaved` and `TestTheLowestSavedCheckpointContestsACopysBatches`.
`TestACopyCannotDisplaceTheEpochAfterACrash` and `TestLateReceiptsOfAnEmptyEpochOverruleACopy` had pinned the unsound answer. They now demand that answer with the host's receipts file, and the fork without it.

## What is left to try

The fork is as much as can be said while a save takes one round. These three would not tell the two histories apart, and were not built.

| | why not |
|---|---|
| Count only receipts whose times are close. | Liars choose their times, and would take that protection from honest hosts. |
| Ask the peers before signing any checkpoint. | The thief collects his receipts before the host's batch is sent. |
| Let a server disown the receipts of its lost disk. | A liar would disown the host's. |

The histories look alike because only the host ever sees seven receipts together. Suppose that it sent them back to the servers, and reported a save only once seven had stored them.
Four honest servers would then hold proof of each saved batch, and one is enough to show it. Short of a stale receipt no rival has such proof, and the same round could refuse stale ones.
A rebuild would need no receipts file to choose, and repair would know which of any number of rivals to keep. The brief allows it, since it only forbids a save with fewer than seven receipts.
It costs a second round trip and sync for each save, seven receipts on each server for each batch, and changes to the protocol, the store, repair, the relays and the evidence.
A form of it that leaves the servers alone [was built, measured and left out](thiefs-receipts-file.md#a-second-round-was-built-and-left-out).

**Found by** someone whom this entry did not record when it was written.
