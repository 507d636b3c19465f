# Journal records that left the memory unseen went without a finding

Fixed.

**Found by** a reading of the journal's reader.

**How it showed.** While the emitter was down, journald kept records in a series in memory. A boot took them, or with systemd 256 and later they were removed before the flush. No number skipped, so nothing was sealed.

**Fix.** journald logs its own start and stop. A boot whose records on the disk lack either is now sealed as `lost`, unless its series in memory was being read. That covers a
power cut while the emitter is down too. A host with a separate `/var` gets the note at each boot, and does lose the records of each shutdown.

**Options that lost.** We hoped for a record in which journald says that it gives up the disk. The recordings of 252 and 257 have none.
A note for every flush whose originals were not seen would come at every boot, since the emitter starts after the flush.

[A removal that leaves both ends of the boot](removal-from-memory-within-a-boot.md) was a bug of its own.

**Test.** `TestABootThatLacksEitherEndOnTheDiskIsNoted`, with files of its own making. The recorded journals of four versions still give no note.
