# A flood can fill the buffer of a run that begins in an outage

Fixed.

Each input now has [a declared rate](../declared-rate.md), and nothing is guessed from its history. `TestAFloodCannotFillTheBufferOfARunThatBeginsInAnOutage` passes, with nothing declared.

What follows is the account from before that.

It is fixed for an input that an earlier run has had, and open for one that is new.

**How it showed.** 30 s of a flood put 29 MiB of a buffer of 64 ahead of another input. Nothing is lost, but that input's entries wait behind it once the servers are back.

**Cause.** The [limit on a flood](flood-in-an-outage.md) goes by what an input brought while its host was saving, and this run had saved nothing.

**Fix.** The spool's state keeps each input's usual rate, as of the last run that saved something, and a new run begins with that.

**Cost.** The state has some bytes more for each input, and tells a thief its rate in steps of 32 KiB a second. An honest input that is far louder than at the end of the last run is now held back after a start in an outage, as it would be without a restart, and its datagrams are then refused and counted.

**What is left.** For a new input, a flood and an honest load of the same rate are the same history. Taking its usual rate for zero was tried. The test then passes, but an honest input of 1 MB a second loses 351 of 600 datagrams with most of the buffer free, and a loss is worse than a wait. A flood that was being saved before the outage passes for usual too.

**Test.** `TestARunThatBeginsInAnOutageKnowsTheHabitsOfTheLast` passes. `TestAFloodCannotFillTheBufferOfARunThatBeginsInAnOutage` is expected to fail.

**Found by** someone whom this entry did not record when it was written.
