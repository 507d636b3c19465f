# Journal files that were removed during the first backlog left no finding

Fixed.

**Found by** an independent tester.

**How it showed.** The emitter was restarted within its first backlog, and a namespace was vacuumed meanwhile. 200 of its 300 records were lost, and only the stop was reported.

**Cause.** What was removed before the first start is no loss of the stream's. So a position excused every gap up to the last number that the first start saw, also one that opened later.

**Fix.** A position also counts the records of that backlog which are still to be read. If the files have fewer, a `dropped` note with the difference is sealed before the count changes.
A series in memory may have been flushed and begun anew, so it is judged by its first unread record: if that is gone and has no copy, the note is `lost`.

We did not build the other way, which keeps only the first number that was seen. It would miss a file from the middle or the end of the backlog.

**Cost.** A position has a few bytes more until its backlog is read. One of an earlier release has no count, and gets it from what the next start finds.

**Tests.** `TestARemovalFromTheFirstBacklogIsNoted` and `TestARemovalFromTheFirstBacklogInMemoryIsNoted`.
