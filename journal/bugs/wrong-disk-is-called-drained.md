# A wrong or unmounted `--drain` is called `drained`

Fixed.

**How it showed.** `--drain` named the parent of the disk, or its bare mount point after a new data folder. `status` said `drained` at once, while the true disk had the objects.

**Cause.** The store made its folder in any empty place, and then found nothing in it.

**Fix.** It never makes that folder for `--drain`, and says `missing`. A disk is also not `drained` while it has a file that cannot be looked at.

**Cost.** A disk that the server never used is `missing` under `--drain`.

**Test.** `TestAFolderThatTheStoreHasNeverUsedIsNotCalledDrained` in `internal/server/store`.

**Found by** an independent tester.
