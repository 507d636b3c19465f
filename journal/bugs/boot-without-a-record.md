# A boot whose journal stayed in memory, and that the emitter never saw, leaves no finding

Limit. If the emitter does not run during a boot, and journald writes nothing to the disk in it, no `source` finding says that its records are gone. Every report now [states that it does not cover](../scope-of-files.md) what came and went between two looks, with each stop and each gap in the looking.

These two histories leave the same journal files and the same spool:

1. The machine is shut down, and is started again.
2. In between it is started once more, journald keeps its records in memory, and the emitter does not run.

So a finding for the second would be one for every honest restart. The time for which the emitter was down is on record in both. Where the disk has some records of the boot, [a missing end is sealed](journal-memory-removed-before-a-flush.md).

**Test.** `TestABootThatLeftNoRecordCannotBeToldFromNone` plays both histories with files of its own making, and expects the same stream of each.

**Found by** a reading of the journal's reader.
