# A server that kept its disk and lost its old keys counted as whole

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A server was re-keyed from a new folder, and started on its old disk. `status --wait` succeeded with a full margin, although a rebuild from four servers that included it gave none of 1,000 entries.
After seven such steps, each behind a successful `status --wait`, the entries could not be rebuilt at all. That breaks promise 39.

**Cause.** A server found out that a key was lost only when repair brought it an epoch that it could not open. With its disk whole, repair brought nothing. It logged a warning, and no more.

**Fix.** The invariant is that a server counts towards the margin only if it can open all that it holds. One that lacks a listed key reports an unsettled stream, until the oldest epoch of each of its streams is newer than that key.

**Cost.** Such a server reads one checkpoint of each stream after a start. If it has lost a later key and kept an earlier one, the epochs of the earlier one keep it out of the margin too.

**Test.** `TestAServerThatHasKeptItsDiskWithoutItsOldKeysDoesNotCountAsWhole` in `internal/server`.
