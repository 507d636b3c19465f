# A start after a short run and a flush of the journal reported a loss that was none

Fixed.

**How it showed.** In one of 220 schedules with the real journald, a start sealed `lost` although no record was missing.

**Found by** [those schedules](../journal-files.md).

**Cause.** A run had seen a series in memory, and had ended before it read a record of it. A flush is known by the copy of the last record read, and there was none.

**Fix.** Until a record is read, the position has the boot and the times of the first. The copy of that record closes the series. If the series is removed without a flush, the note stays.

**Test.** `TestASeriesInMemoryThatIsFlushedUnreadIsNoLoss`, with the recorded journals of four versions. The schedules were not played again.
