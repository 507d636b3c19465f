# A proxy's maintenance page is taken for a damaged object

Fixed.

**How it showed.** For 25 s a proxy before seven buckets answered each read with a small JSON file. A rebuild then called an honest host `damaged`, also after the servers' restart.

**Cause.** Any answer with the status 200 counted as the object, unless its type was HTML. So the scrub marked each object's first block as bad.

**Fix.** The test for HTML is gone. An answer counts only if it gives the object the length that it should have, or one that the bucket's listing confirms. Anything else is an outage, and so is a range that ends too early.
The ETag is not compared, since a proxy may rewrite that, and every read would then fail. Marks that an older release has made go when the segment is mended, an hour after the start.

**Cost.** Each read of an object that really has the wrong length takes a listing too.

**Test.** `TestAMaintenancePageOfAnyKindIsNoDamage` in `internal/server/store`.

**Found by** an independent tester.
