# After a power cut, the first journal records of the next boot were never read

Fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** 300 records were read and saved before the real journald had synced them. Its ext4 was then shut down without a flush, and the next boot logged 1,000 records before the emitter started. The first 297 were in the journal and never in the stream. There was a `lost` note.

**Cause.** journald goes on in the same series, and gives out the numbers of the lost end again. `journalctl` seeks a cursor by its number, so it began at the new record of that number. The emitter went by date only if the series still ended below its position, which a boot soon passes.

**Fix.** If `journalctl` does not begin with the last record read, it is started once more, from that record's date alone. The same trial then left no record unread, and the note is sealed as before.

**Cost.** One more start of `journalctl` whenever the last record read is gone. If the next boot's clock is behind as well, some records have both an old number and an old date, which is [another bug](journal-after-a-power-cut-and-an-old-clock.md).

**Test.** `TestInputsWithRealPrograms/power-cut`.
