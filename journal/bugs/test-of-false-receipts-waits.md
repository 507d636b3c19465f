# The test of false receipts could wait for ever on a slow machine

Fixed.

**How it showed.** Under the race detector on a crowded machine, `TestFalseReceiptsNeverCount` ended with "only 11 lies were told". No false receipt had counted.

**Cause.** The test wrote an entry every 50 ms until it had seen 24 acknowledgments and 12 lies. Since [the rules for a stall](../stalls.md), a host that has saved nothing for two seconds keeps
only eight offers open. If it took that long to connect, each server covered all eight with one or two acknowledgments, and no more ever came.

**Fix.** The test writes each entry once the last has been answered. It needs the same counts, and makes the same checks.

**Cost.** None.

**Test.** `TestFalseReceiptsNeverCount`.

**Found by** someone whom this entry did not record when it was written.
