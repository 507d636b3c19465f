# A purge leaves its data in a versioned bucket, in silence

Fixed.

**How it showed.** Versioning was turned on in MinIO after segments had moved. A purge then left the version `null` behind a marker, and reported no failure. A doubled slash in `--remote` did the same to any version.

**Cause.** An object that named no version was taken for proof that its bucket keeps none. And versions were matched by their whole key, which MinIO lists without a leading slash.

**Fix.** Every removal lists the versions, and they are matched by the object's own name. That alone did not cure the doubled slash: MinIO also lists nothing under such a prefix, so an empty listing is repeated without the slash. The prefix stays as it is, since another store may have the objects under exactly that key.

**Cost.** Two more requests for each removal from a bucket without versions.

**Test.** `TestRemovingAnObjectReachesAVersionThatTheStoreDoesNotName` in `internal/server/store`.

**Found by** an independent tester.
