# A grant for the whole fleet can push the record of a read out of the log

Open.

**Kind.** Security.

**Effect.** The holder of a grant for the fleet can add 32 lines a minute for each host to a server's log, and so push the record of an earlier read out of journald.

**Breaks.** 34.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read, and not tried with a real journald.

**Cause.** [The bound on those lines](buried-record-of-a-read.md) is for each life, and journald keeps only so many bytes.

**What is left to try.** Bound the lines of a whole grant, or keep the first read of each life by each grant in the store. No fix has been tried.
