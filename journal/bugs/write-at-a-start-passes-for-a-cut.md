# A line that was being written at a start had the log sealed again

Fixed.

**Found by** `TestRotationsThatCouldSkipALog`, in its case `warm-while-down`, on four cores with 700 threads waiting for them.

**How it showed.** A log that had only grown was read again from its start.

**Cause.** This comes from reading. A write gives a file its time before its size. A start that looked in between saw a log that had changed without growing. A running follower waits for such a write, and the start did not.

**Fix.** The start waits in the same way, in `settledStat`.

**Cost.** Three more system calls for each log at a start.

**Test.** That one, which shows it only by chance. We found no way to hold a write between its two steps on purpose.
