# While remote stores are down, an offer of an old batch gets no receipt

Open.

**Kind.** Writes can stop.

**Effect.** While four servers' remote stores are down, a crashed host saves nothing if it has to offer again a batch that has moved there, and is older than its last 500 or so.

**What to do.** Bring the remote stores back. The entries wait in the spool.

**Breaks.** 40.

**Shown by.** `TestAnOldBatchGetsAReceiptWhileTheRemoteStoreIsDown`.

**Found by** a review of [the fix for its last batches](remote-outage-stops-a-crashed-host.md).

**Evidence.** That test shows it on one server. It was not tried on the programs.

**Cause.** The data folder keeps only the last headers of each life, and fewer if over 256 lives end in one segment. A server must compare the stored signature before it signs.

**What is left to try.** Keep a digest of each signature in the index, which changes a format. To check the *offered* signature would not do, since the stored one may be a thief's spoiled copy. No fix has been built.
