# The initrd's journal records were stored twice

Fixed.

**Found by** an independent tester.

**How it showed.** The initrd had another machine id than the system. All 50 of its records were in the stream twice, with no finding.

**Cause.** The system's journald flushes the initrd's records too. The reader looked for a copy's original only among the series of the same machine id.

**Fix.** It looks at all series in memory. The time alone would not do for another machine id, since a container may share the boot, and its records would be passed over. So the copy must also name that machine and namespace in its own fields.
Of two records with one date, that in memory is read first. A series in memory that is gone waits for the copies of any machine id before it is called lost.

**Test.** `TestTheInitrdsRecordsAreReadOnce`. With the real journald of 252 and 257 we also started the emitter in the initrd, before the flush and after it. Each record came once, with no finding.
