# With systemd 256 and later, a removal from memory in the middle of a boot leaves no finding

Limit. While the emitter is down, records can be removed from a series in memory that it has never seen. If the boot's first and last records reach the disk, no `source` finding says so.

These two histories leave the same records with the same numbers, and the same spool:

1. journald gives up the disk, takes two records, and flushes them.
2. It gives up the disk, takes three records, has their file rotated and removed, takes the two, and flushes.

A flush numbers its copies from the last record on the disk. So a finding for the second would be one for every flush during a stop, as at each boot. The time for which the emitter was down is on record in both.

**Test.** `TestARemovalFromMemoryInTheMiddleOfABootCannotBeToldFromNone` shows with the recording of 257 that the copies keep nothing of the originals' numbers, and that the first history gets no note.

**Found by** a reading of the journal's reader.
