# A kept file stopped a server's writes for as long as its bucket was down

Fixed.

**Found by** an independent tester, who tried to break [the wait for kept files](restart-forgets-an-unread-copy.md). That had caused it, and no release has it.

**How it showed.** An old log was put back on four servers, beside a replacement that had moved to a bucket. With the buckets down they stayed `starting`, although they lacked nothing, and `emit` exited with 75.

**Cause.** Where a kept piece differs from those that the indexes list, the store compares records, and these were in the bucket. Each attempt failed, so the file stayed unread.

**Fix.** If the server waits for that file and the bucket fails, the store takes such pieces back without comparing them. To end the wait instead would have let it vouch without the rest of the file.

**Cost.** Those pieces may then be stored twice.

**Test.** `TestAKeptFileWaitsForNoBucket`.
