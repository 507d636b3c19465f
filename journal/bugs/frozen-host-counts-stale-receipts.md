# A host that is frozen with its clocks can count stale receipts

Fixed. In a marked epoch a server [signs only for what seven have stored](../secured-receipts.md) (R41). [Unmarked epochs got that later](frozen-host-before-the-switch.md).

**Effect.** A virtual machine that is frozen with both of its clocks, in the middle of a save, can count a receipt whose disk was replaced meanwhile. The entry is lost only if the network has kept repair from spreading it, the other signers lie, and the host dies before it has resent it.

**Shown by.** `TestAFrozenHostsReceiptsDoNotOutliveTheirDisks`.

**Cause.** R36 has a host measure ten seconds. A hypervisor can stop both of the clocks that it has for that.

**No rule for the host alone can fix it.** Take two histories. In both, servers 0 to 3 store a batch and sign at once.

| | Then | Servers 4 to 6 | Servers 7 to 9 |
|---|---|---|---|
| The batch is safe | Nothing happens. | store it, and sign at once | are down |
| It is lost | The host is frozen. Disk 0 is replaced, and its probation ends with three holders left. | sign after that, as liars, with the old time, and keep nothing | are not reached |

There are never more than three faults at once. The host gets the same bytes at the same readings of its clocks, and must count them in the first history. To compare the servers' signed times does not help, since all the honest ones
are from before the freeze. It would catch a freeze that nobody exploits, and let any liar force a challenge on every save.

**Two fixes.** Each adds a crossing between sites to every save.

| Fix | Cost |
|---|---|
| A server signs only once seven have echoed that they have *stored* the record. One honest receipt then shows that four sound servers held it at one moment, and refills keep that true for ever. | A second stream of echoes, about as dear as the first, and 15 to 30 ms by the distance between sites. Receipts could no longer be signed with their commit. **It would remove the host's half of R36,** with its challenges and its cap on the window. |
| A host asks all signers again after the seventh receipt, and each confirms that it has the same term. | A round trip and a signed word for each batch. It holds only against three liars over the whole freeze. |

The first is the better one, and was built. Even that fails if seven servers are taken over in turn during one freeze, and nothing can help then: each message that the host gets is a liar's.

**What does not fix it.** A refilled server knows the votes that it has copied without their records, and could stay a fault for those lives. But every host that dies in an outage leaves such votes, so no disk could be replaced until all those were revoked.

**The test** plays the servers' side of the second history, and showed four honest receipts for a batch that ends on three servers. In [the model](../model.md), taking out "receipts expire" is this freeze.
