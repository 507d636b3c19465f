# The advice to give up a branch skipped the recall

Fixed.

**How it showed.** A restored authority joined the servers' file, and its operator declined to join another. `enroll` then advised `recall --nothing-missed` to give that file up, and said nothing of the recall that was still due.
That command ends both needs, so a forgotten life's number could be given out again. Of several such files the advice named one, and gave up all.

**Cause.** The files that were shown were checked before the other needs.

**Fix.** They are checked last, and all are named.

**Cost.** None.

**Test.** `TestNoRefusalAdvisesToGiveUpAFileBeforeTheRecall` in `internal/authority`.

**Found by** someone whom this entry did not record when it was written.
