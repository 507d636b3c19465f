# Four servers that can fetch nothing page nobody

Fixed.

**Found by** a review.

**How it showed.** Four servers that can fetch nothing, and hold no later header, cannot tell what they lack from a batch that was never saved. So `status` says only that the margin cannot be confirmed, and exits with 3. The alert for that was a warning, however long it lasted.

**Cause.** That alert also fires for the days of reading after several boots, and so could not page.

**Fix.** `ShardWitnessManyServersOutOfMargin` pages once four servers have not been level for half an hour. The reading after a boot does not count. `status` goes on saying what is known, since [the two histories look the same](liars-keep-servers-unsettled.md).

**Cost.** Three liars and one more fault can page someone, which is right.

**Tests.** `deploy/prometheus/alerts_test.yml`.
