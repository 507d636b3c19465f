# While remote stores are down, a host that had crashed saves nothing

Fixed.

**How it showed.** A host was killed, and started again after its last batch had moved to the remote store. With four stores down, or one store and three servers, it saved nothing, while other hosts did.

**Cause.** The host offers its last batches again. The server has to compare their signatures with the stored ones, and read those from the bucket.

**Fix.** A move leaves the last headers of each life that ends in its segment in the data folder. For segments that moved earlier, they are fetched in the background.

The index alone cannot answer: it has no signatures, and a thief's copy with a spoiled one would earn the host a receipt. The word of four peers would prove the name, but not in an outage of all ten stores.

**Cost.** Up to 64 KiB for each such life, which is about 500 batches of its last 16 epochs, and 16 MiB for a segment. An offer of an older batch [still needs the bucket](old-offer-needs-the-bucket.md). After an upgrade, the indexes of all remote segments are read once.

**Test.** `TestACrashedHostsLastBatchesGetReceiptsWhileTheRemoteStoreIsDown` in `internal/server`, and `TestALifesLastHeadersAreMadeAgainAndGoWithTheirSegment` in `internal/server/store`.

**Found by** an independent tester.
