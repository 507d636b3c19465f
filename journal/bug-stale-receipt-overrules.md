# A thief's stale receipt overrules what a host saves after the theft

Fixed.

**How it showed.** A host's memory is copied. The thief has one server sign a checkpoint that takes the host's next numbers, and waits until that server has a new disk. Three liars and three honest servers
then sign it too, while the other four and the liars save the host's batch. A rebuild called that batch inserted, and returned the thief's entries as valid at its numbers.

**Cause.** A saved checkpoint overruled a batch that takes its numbers (R21). An honest host counts no stale receipt (R36), but nothing in seven receipts shows that to a rebuild.
So this history [looks like](../docs/threat-model.md#a-thief-on-a-host) the one for which the rule was made, in which the host crashes and saves the checkpoint, and the thief adds the batch.

**Fix.** The invariant is that an entry is valid only if nothing else that may have been saved has its number. A sound batch and a saved checkpoint that claim the same numbers are now a fork, and both are exported apart.
The checkpoint overrules the batch only if that fails the checks, or if the host's receipts file descends from the checkpoint. If servers that are away could still supply the batch, the rebuild says `unavailable` there.
Of several saved checkpoints the one that starts lowest counts. Two more ways to the same wrong answer were closed with it: [a later epoch](bug-later-epoch-takes-a-forks-numbers.md), and [a search that ended early](bug-first-receipts-end-the-search.md).

**Cost.** In the other history the host's epoch after the crash was valid, and is now in the fork unless the rebuild has the host's receipts file. That takes a copy of the host's memory from before the crash,
an honest server that lacks the next checkpoint, and three more that serve the copy's batch. With those, the thief could already fork any batch of the open epoch. Nothing that was saved before the theft is affected.
The rule changed in the specification and in both verifiers. No format did.

**Tests.** `TestAStaleReceiptDoesNotOverruleWhatAHostSavesLater`, `TestASavedCheckpointDoesNotOverruleABatchThatMayHaveBeenSaved` and `TestTheLowestSavedCheckpointContestsACopysBatches`.
`TestACopyCannotDisplaceTheEpochAfterACrash` and `TestLateReceiptsOfAnEmptyEpochOverruleACopy` had pinned the unsound answer. They now demand that answer with the host's receipts file, and the fork without it.

## The second round

The fork was as much as could be said while a save took one round. [It now takes two](bug-thiefs-receipts-file.md), so a saved checkpoint overrules a batch that has no receipts of its own, and forks one that has.
The host's epoch after a crash is thus valid again without any file. These would not have told the two histories apart, and none was built.

| | why not |
|---|---|
| Count only receipts whose times are close. | Liars choose their times, and would take that protection from honest hosts. |
| Ask the peers before signing any checkpoint. | The thief collects his receipts before the host's batch is sent. |
| Let a server disown the receipts of its lost disk. | A liar would disown the host's. |
