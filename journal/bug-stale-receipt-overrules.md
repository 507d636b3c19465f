# A thief's stale receipt overrules what a host saves after the theft

Open. It is [fixed for a rebuild that has the host's receipts file](bug-later-receipts-file-settles-nothing.md).

**How it shows.** A host's memory is copied. The thief has one server sign a checkpoint that takes the host's next numbers, and waits until that server has a new disk. Three liars and three honest servers
then sign it too, while the other four and the liars save the host's batch. A rebuild calls that batch inserted, and exports it apart. The thief's entries may be valid at its numbers. The verdict is `damaged`.

**Cause.** A saved checkpoint overrules a batch that takes its numbers (R21). An honest host counts no stale receipt (R36), but nothing in seven receipts shows that to a rebuild.

**What was considered.** Nothing can make the batch valid without the file: the same thief can cause a fork with no new disk at all, and [the two histories look alike](../docs/threat-model.md#a-thief-on-a-host).
What could be gained is a `fork` in place of `inserted`. None of these was built.

| | why not |
|---|---|
| Overrule nothing, and report a fork. | A snapshot could then spoil the epoch that a host saves after a crash, which takes no new disk. |
| Count only receipts whose times are close. | Liars choose their times, and would take that protection from honest hosts. |
| Ask the peers before signing any checkpoint. | The thief collects his receipts before the host's batch is sent. |
| Sign a checkpoint only once six peers hold it. | That would work, since a single receipt would then outlive its disk. Every epoch of every host would wait for a round among the servers, and nothing would be saved while they cannot reach each other. |
| A second round, in which each server confirms the seven receipts if it has lost nothing since its own. | That would work too. It adds a round to every epoch, and changes the notes, the relays and the evidence. |

**Test.** `TestAStaleReceiptDoesNotOverruleWhatAHostSavesLater`, whose last check is expected to fail.
