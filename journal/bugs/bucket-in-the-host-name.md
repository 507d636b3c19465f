# Segments move to a URL at which they can be neither listed nor removed

Fixed.

**Found by** an independent tester, who made faults from public reports about similar tools.

**How it showed.** With `--remote https://BUCKET.HOST/PREFIX`, segments moved, and were still there 90 s after a purge. The log said only that a key does not exist.

**Cause.** The store took the listing for the read of an object, and its `NoSuchKey` counted as an empty bucket. Moves did not wait for the probe.

**Fix.** Nothing moves until the probe's object has been put, read and listed in this run. Such an answer to a listing is an error that names the right form. A missing right to remove still stops no move, or the disk would fill for it.

**Test.** `TestNothingMovesToWhereItCannotBeListed`.
