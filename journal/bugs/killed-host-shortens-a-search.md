# One killed host hid the blind spots of all others from a search

Fixed.

**Found by** an independent tester.

**How it showed.** One emitter was killed, and 20 s later another host's log was emptied. After 40 s more, `search --since` gave the hit from that log, named neither host, and exited with 0.

**Cause.** The whole fleet's window ended at the oldest seal of any host that had sealed within 90 s. Of what was read after that end, only damage and wrong clocks counted.

**Fix.** [Each host has its own end](../search-ends-and-losses.md). One whose next epoch is overdue has the present as its end. All that is read beyond a window has its blind spots listed, and they count in the verdict.

**Cost.** A search waits for up to ten seconds if some host's epoch is due just then. A host that was killed in its current minute still looks idle, and the search says so.

**Tests.** `TestAQuietHostHidesNoLossOfAnother`, `TestNoHostShortensTheWindowOfAnother`, `TestAHostWhoseEpochIsDueIsAwaited` and `TestEveryTimeThatCanHaveHitsHasItsBlindSpots`.
