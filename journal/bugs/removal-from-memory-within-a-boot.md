# With systemd 256 and later, a removal from memory in the middle of a boot leaves no finding

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** With systemd 256 and later, journal records can be removed from memory while the emitter is down, before it has seen their series. If the boot's records on the disk begin with a start of journald and end with a stop, no `source` finding says so.

**Shown by.** `TestARemovalFromMemoryInTheMiddleOfABootIsNoted`.

We know of no fix. [One case that was taken for this](journald-restart-passes-for-a-boots-start.md) did leave a trace, and is fixed.

These two histories leave the same records with the same numbers, and the same spool:

1. journald gives up the disk, takes two records, and flushes them.
2. It gives up the disk, takes three records, has their file rotated and removed, takes the two, and flushes.

A flush numbers its copies from the last record on the disk. So a finding for the second would be one for every flush during a stop, as at each boot. The time for which the emitter was down is on record in both.

**Test.** `TestARemovalFromMemoryInTheMiddleOfABootCannotBeToldFromNone` shows with the recording of 257 that the copies keep nothing of the originals' numbers, and that the first history gets no note.

**Found by** a reading of the journal's reader.
