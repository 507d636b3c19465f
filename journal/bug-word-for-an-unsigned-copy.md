# Seven words can save a batch whose signature no server has

Open.

**How it shows.** A host's memory is copied, and the thief has its network. He lets a batch reach one server at a time, each just before it gets a new disk. Repair cannot bring it back.
He gives the new disks a copy with a worthless signature, and hands the host the seven old receipts. The host challenges the servers (R36), and all seven list the batch.
With three liars, four new disks are enough. The test shows the seven words. That the host then reports a save was only read from its code.

**Cause.** The position lies beyond all that the peers list, so the copy is taken on its ticket (R10). A repeated offer is compared with the signature that is held, but a word names only fingerprints.

**What would fix it.** A word could also sign a digest of the signatures in each span, for the host to compare with its own. That changes a format, and makes each challenge read the epoch's headers.
Checking only a span's last signature is not enough, since repair lets no batch vouch for another (R15). Neither was built.

**Test.** `TestSevenWordsAreNeverForAnUnsignedCopy`, which is expected to fail.
