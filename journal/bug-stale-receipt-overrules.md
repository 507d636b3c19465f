# A thief's stale receipt overrules what a host saves after the theft

Open. It is [fixed for a rebuild that has the host's receipts file](bug-later-receipts-file-settles-nothing.md).

**How it shows.** A host's memory is copied. The thief has one server sign a checkpoint that takes the host's next numbers, and waits until that server has a new disk. Three liars and three honest servers
then sign it too, while the other four and the liars save the host's batch. A rebuild calls that batch inserted, and exports it apart. The thief's entries may be valid at its numbers. The verdict is `damaged`.

**Cause.** A saved checkpoint overrules a batch that takes its numbers (R21). An honest host counts no stale receipt (R36), but nothing in seven receipts shows that to a rebuild.

**What was considered.** No rule of the rebuild alone can make the batch valid without the file: the same thief can cause a fork with no new disk at all, and [the two histories look alike](../docs/threat-model.md#a-thief-on-a-host).
That holds only while a save takes one round. None of these was built.

| | why not |
|---|---|
| Overrule nothing, and report a fork. | A snapshot could then spoil the epoch that a host saves after a crash, which takes no new disk. |
| Report a fork if another saved checkpoint leaves the batch its numbers. | That would pass the test, whose host saves three more epochs. But the liars need only refuse those. |
| Count only receipts whose times are close. | Liars choose their times, and would take that protection from honest hosts. |
| Ask the peers before signing any checkpoint. | The thief collects his receipts before the host's batch is sent. |
| Sign a checkpoint only once six peers hold it. | That would work, since a single receipt would then outlive its disk. Every epoch of every host would wait for a round among the servers, and nothing would be saved while they cannot reach each other. |
| A second round, in which each server confirms the seven receipts if it has lost nothing since its own. | That would work too. It adds a round to every epoch, and changes the notes, the relays and the evidence. |

**Test.** `TestAStaleReceiptDoesNotOverruleWhatAHostSavesLater`, whose last check is expected to fail.

## What is left to try

The histories look alike because only the host ever sees seven receipts together. Suppose that it sent them back to the servers, and reported a save only once seven had stored them.
Four honest servers would then hold proof of each saved batch, and one is enough to show it. Short of a stale receipt no rival has such proof, and the same round could refuse stale ones.
A rebuild would need no receipts file to choose, and repair would know which of any number of rivals to keep. The brief allows it, since it only forbids a save with fewer than seven receipts.
It costs a second round trip and sync for each save, seven receipts on each server for each batch, and changes to the protocol, the store, repair, the relays and the evidence.
