# A grant for the whole fleet could push the record of a read out of the log

Fixed.

**Found by** a review.

**How it showed.** By reading: such a grant could add 32 lines a minute for each host to a server's log, which for 40,000 hosts is 1.8 billion a day.

**Cause.** [The bound on those lines](buried-record-of-a-read.md) was for each life, and journald keeps only so many bytes.

**Fix.** A grant gets 100,000 such lines a day. After those it gets one for each life that it reads, which names all epochs, and says with `covers_reads_until` that it stands for the rest of that day.
For 40,000 hosts that is at most 140,000 lines, or about 35 MB of text. One line for all hosts would be less, but a thief could then hide which host he had read.

**Cost.** Beyond that bound, the log names each life that was read, but not the epochs, nor the time of each later read. This was not tried with a real journald.

**Test.** `TestAGrantForTheFleetAddsBoundedLinesADay` in `internal/server`.
