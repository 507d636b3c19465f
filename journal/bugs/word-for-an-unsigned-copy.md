# Seven words could save a batch whose signature no server has

Fixed.

**How it showed.** A host's memory is copied, and the thief has its network. He lets a batch reach one server at a time, each just before it gets a new disk. Repair cannot bring it back.
He gives the new disks a copy with a worthless signature, and hands the host the seven old receipts. The host challenged the servers (R36), and all seven listed the batch.
With three liars, four new disks were enough.

**Cause.** The position lies beyond all that the peers list, so the copy is taken on its ticket (R10). A repeated offer is compared with the signature that is held, but a word named only fingerprints.

**Fix.** A word now says what a receipt says: that the server holds this batch with this signature. For each range it signs a digest of the batches' marks, which are the fingerprint and a
hash of the signature that a server keeps in memory anyway. The host computes the same from its own headers. It no longer has the batches that it has settled, so the nonce names the indexes in question,
and the word lists no others. So a word also no longer depends on how a span ends, and its 64 ranges are not spent on what is saved already.

The short hash of a signature now covers the fingerprint too. Before, one search for a worthless signature with the same hash could have served against all batches at once.

Checking the signatures on the server would have needed no new format. But after an outage a whole fleet challenges the servers, and each would then check every waiting batch.

**Cost.** The nonce has 96 random bits where it had 128, and a word's tips have become digests. No message changes its length, and nothing that is stored changes. Hosts and servers must be upgraded together:
otherwise a host cannot save what an earlier run has left, or what has waited for 10 s. A server hashes 40 bytes for each batch that a challenge asks about, and reads those headers once if they are not in memory.

**Tests.** `TestSevenWordsAreNeverForAnUnsignedCopy` for the servers, `TestWordsOnAnUnsignedCopySaveNothing` for the host, and `TestAChallengeIsAnsweredForAllThatAnHonestHostAsksAbout`.

**Found by** someone whom this entry did not record when it was written.
