# Lines that were cut off behind a backlog left no finding

Fixed.

**How it showed.** While the emitter was busy with a backlog, a line was added to the log, stood there for several looks, and was cut off again. No note was sealed.

**Cause.** A file was compared only with its size at the start of a round, and only in its turn. A round lasts for as long as its backlog does.

**Fix.** A follower remembers the greatest size at which it has seen a file, and checks the files that wait for their turn at every look. So it also opens their copies before those are compressed.

**Cost.** A few more system calls at each look.

**Test.** `TestLinesThatAreCutOffBehindABacklogAreNoted`.

**Found by** someone whom this entry did not record when it was written.
