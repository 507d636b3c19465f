# A search over expired entries said that nothing sealed matches

Fixed.

**How it showed.** An ordinary expiry had taken the only match. `search` and `merge-searches` exited with 0, and the page said "Every entry that these hosts sealed in this time was proven and searched".

**Cause.** Expiry leaves a rebuild `intact`, and the search took that verdict for a proof that it had seen every entry.

**Fix.** A host with an `expired` blind spot is at best `open`. That is applied where results are summed up, so it also holds for the folders of earlier releases.

**Cost.** Once anything has expired, a search needs a `--since` within the retention to exit with 0.

**Tests.** `TestASearchOverExpiredEntriesProvesNothingOfThem`.

**Found by** an independent tester.
