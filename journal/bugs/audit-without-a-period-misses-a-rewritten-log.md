# `audit` without a period, and `hosts`, do not name a rewritten log

Fixed.

**Found by** an independent tester.

**Cause.** They read only headers, and the note is inside a batch.

**Fix.** Every audit rebuilds the epochs around each restart, as one of a period did, and so does the look-back of `hosts`. Under a grant with a beginning they leave out what lies before that, and the audit's report says so.

**Cost.** About three epochs are opened for each restart, and the servers log that.

**Test.** `TestAnAuditAndAShortWindowFindALogThatWasRewritten`.
