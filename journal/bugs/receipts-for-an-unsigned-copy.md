# A host counted receipts for a copy of its batch with a spoiled signature

Fixed. In a marked epoch a receipt is for the batch's name, which covers its signature (R11). `TestAnEmitterCountsNoReceiptForAnUnsignedCopy` shows that.

**Unmarked epochs kept it until after 93b3c97c,** and a test took that loss for right. Their receipts cannot change, since hosts of e74b3cf8 check them. So a server now checks the signature
of every unmarked batch that is new to it, which `TestWithoutAgreementAnEmitterCountsNoReceiptForAnUnsignedCopy` shows. That costs each server one signature for each batch until the switch to agreement, and nothing after it.
The life pays for that, up to the 250 batches a second that it covers anyway, so that an honest relay gets into no debt in ordinary use. Beyond those, the connection's key pays.
The first attempt refunded every signature. By calculation, the default allowance then bought a thief 40,000 empty batches a second, or 2.4 cores of each server. `TestALifeCoversOnlySoManyUnmarkedBatches` holds the bound.
Copies that an earlier release has stored stay, so the tests of what they can do now put them on the servers' disks.

**Found by** a review of the design of agreement, in which servers agreed on a name but still signed for a fingerprint.

**How it shows.** A thief has a copy of a running host's memory, and its relay. He spoils the signature of each batch, and makes tickets for the copy. Ten honest servers store that, since they check the ticket and not the signature (R10).
The real emitter reported 1 to 20 as saved, and the rebuild gave `damaged; valid 1-5; altered 6-20`. No server lied.

**Cause.** A fingerprint leaves the signature out, so the receipt for the copy was also one for the host's batch. The earlier defence refused a *second* offer with another signature, and here the servers never saw the first.

**Cost.** One more hash for each batch, at hosts, relays and servers. The thief can still stop the host in this way, but it then calls nothing saved.
