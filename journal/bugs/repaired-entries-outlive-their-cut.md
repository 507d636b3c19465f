# Repaired entries stay in the files after their cut

Fixed.

**How it showed.** A server repaired 2,000 entries that were 100 days old while a host wrote. After the weekly expiry, all twelve samples of their shares were still in its files, and would have stayed for up to another retention.

**Cause.** Repair and live writes share segments. A segment was rewritten only once a quarter of it had expired, or all of it was old.

**Fix.** A segment is rewritten once anything in it is cut. To punch holes instead would be cheaper, but leaves small runs whole, and cannot be done in a bucket.

**Cost.** A segment with records of many ages is rewritten at each expiry that reaches one of them.

**Test.** `TestACutFreesAFewOldRecordsAmongManyNewOnes` in `internal/server/store`.

**Found by** an independent tester.
