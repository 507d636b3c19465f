# With systemd 256 and later, a removal from memory in the middle of a boot left no finding

Fixed.

**How it showed.** With systemd 256 and later, journal records could be removed from memory while the emitter was down, before it had seen their series. If the boot's records on the disk began with a start of journald and ended with a stop, no `source` finding said so.

**Cause.** These two histories leave the same records with the same numbers, and the same spool:

1. journald gives up the disk, takes two records, and flushes them.
2. It gives up the disk, takes three records, has their file rotated and removed, takes the two, and flushes.

A flush numbers its copies from the last record on the disk.

**A wrong guess.** We held that a finding for the second would be one for every boot, and so knew of no fix. But a boot's first flush has no record of that boot before its copies.

**Fix.** A later flush gets a `lost` note if no number skips around its copies, and the emitter never saw their series in memory.

**Cost.** The first history gets the note too, as after `journalctl --relinquish-var` and `--flush` in a stop. A soft reboot should do the same, and was not tried. That needless note was [a bug of its own](needless-loss-after-a-later-flush.md).

**Tests.** `TestAnUnseenFlushGetsTheSameAnswerWithOrWithoutARemoval`. `TestARemovalFromMemoryInTheMiddleOfABootCannotBeToldFromNone` shows with that recording that the copies keep nothing of the originals' numbers.

**Found by** a reading of the journal's reader.

**Later.** This guess was wrong in a history that looks the same, and [is deleted](../scope-of-files.md). That left a silent loss, so [it is back](../continuity.md).
