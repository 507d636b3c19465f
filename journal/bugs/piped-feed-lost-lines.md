# A piped `tail` lost the lines that were in the pipe when its reader died

Fixed.

**Found by** a review of the manual, which had a caveat for it.

**How it showed.** The cursor passed a line once it was in the pipe, which holds 1 MiB. If the shipper crashed, no later run wrote those lines.

**Cause.** Before saving the cursor, the writer synced a file, and did nothing for a pipe.

**Fix.** On Linux it waits until the pipe is empty. If the reader has gone, or a stop has waited ten seconds, the cursor stays and the exit code is 1. What a shipper has read and not yet sent cannot be known: only `--post` has its word.

**Cost.** With a cursor, the pipe runs empty once a second, and `--once` ends only when its lines are read.

**Test.** `TestLinesThatDieInAPipeAreNotDelivered`.
