# A table from a backup can take the place of one of the catalogue's

Fixed.

**How it showed.** `TestAnySubsetOfFilesMayBeHarmedStoppedOrRunning` ended in a panic of Pebble, in about one run of three, once flushed tables were no longer compressed.
A compaction had met one key twice with the same sequence number.

**Cause.** Pebble knows a table by its number and its size. A catalogue that was made again, or put back from an older copy, used the same numbers again.
A table from a backup that was then copied over it passed for the true one if the sizes were equal, and the store loaded another history's account. Compression had only made that rare.

**Fix.** Each opening skips up to 2^36 file numbers at random, as the store does with its logs. A table from another history then has a name that the manifest does not list, and is deleted.

**Cost.** None. Tables that an earlier release has written keep their numbers until they are compacted.

**Test.** `TestATableOfAnotherHistoryNeverTakesThePlaceOfOne` in `internal/server/store/catalogue`.

**Found by** `TestAnySubsetOfFilesMayBeHarmedStoppedOrRunning`.
