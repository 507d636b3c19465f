# A host counted receipts for a copy of its batch with a spoiled signature

Fixed. In a marked epoch a receipt is for the batch's name, which covers its signature (R11). `TestAnEmitterCountsNoReceiptForAnUnsignedCopy` shows that.

**Unmarked epochs keep it,** as [the threat model](../../docs/threat-model.md#epochs-from-before-agreement) says, and `TestWithoutAgreementAnEmitterCountsReceiptsForUnsignedCopies` holds what a rebuild then reports.

**Found by** a review of the design of agreement, in which servers agreed on a name but still signed for a fingerprint.

**How it shows.** A thief has a copy of a running host's memory, and its relay. He spoils the signature of each batch, and makes tickets for the copy. Ten honest servers store that, since they check the ticket and not the signature (R10).
The real emitter reported 1 to 20 as saved, and the rebuild gave `damaged; valid 1-5; altered 6-20`. No server lied.

**Cause.** A fingerprint leaves the signature out, so the receipt for the copy was also one for the host's batch. The earlier defence refused a *second* offer with another signature, and here the servers never saw the first.

**Cost.** One more hash for each batch, at hosts, relays and servers. The thief can still stop the host in this way, but it then calls nothing saved.
