# A server whose clock is behind gives old dates if only four peers tell the true time

Open. It is a limit of what can be known.

**How it showed.** The clocks of a host and of six servers were 100 days behind. One of those servers dated today's epoch 100 days back, although four peers told it the true time. Such an epoch can be cut early.

**Cause.** A server goes by [the fifth latest of its peers' clocks](bug-wrong-clock-ages-records.md).

**Why no rule mends it.** Three liars and one clock that is ahead look the same as those four. Believing them [dates an epoch outside every grant](bug-four-clocks-date-a-repair.md). `TestAFewWrongClocksDoNotSetTheDateOfWhatAHostWrites` has that history.

**Test.** `TestAServerWhoseClockIsBehindBelievesFourPeers` in `internal/server` is expected to fail.

**Found by** someone whom this entry did not record when it was written.
