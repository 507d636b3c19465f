# While remote stores are down, an offer of an old batch gets no receipt

Open.

**Kind.** Writes can stop.

**Effect.** While four servers' remote stores are down, a crashed host saves nothing if it has to offer again a batch that has moved there, and is older than its last 500 or so.

**Breaks.** 40.

**Shown by.** No marked test yet.

**Found by** a review of [the fix for its last batches](remote-outage-stops-a-crashed-host.md).

**Evidence.** It was only read.

**Cause.** The data folder keeps only the last headers of each life, and fewer if over 256 lives end in one segment. A server must compare the stored signature before it signs.

**What is left to try.** Keep a digest of each signature in the index, which changes a format. No fix has been tried.
