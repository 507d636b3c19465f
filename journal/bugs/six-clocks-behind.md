# A server whose clock is behind gives old dates if only four peers tell the true time

Open. It is a limit of what can be known.

**Kind.** Saved entries can be lost.

**Effect.** If a host's clock and most servers' are far behind, what it writes gets old dates, and can be cut early. The right clocks look like liars.

**Shown by.** `TestAServerWhoseClockIsBehindBelievesFourPeers`.

**How it showed.** The clocks of a host and of six servers were 100 days behind. One of those servers dated today's epoch 100 days back, although four peers told it the true time. Such an epoch can be cut early.

**Cause.** A server goes by [the fifth latest of its peers' clocks](wrong-clock-ages-records.md).

**Why no rule mends it.** Three liars and one clock that is ahead look the same as those four. Believing them [dates an epoch outside every grant](four-clocks-date-a-repair.md). `TestAFewWrongClocksDoNotSetTheDateOfWhatAHostWrites` has that history.

**Test.** `TestAServerWhoseClockIsBehindBelievesFourPeers` in `internal/server` is expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** A server whose clock is behind gives old dates to what it takes or repairs, unless five of its peers tell it a later time. The sealed
time still keeps such an epoch from being cut, unless that is old too, as with a host's backlog or wrong clock. Set a new machine's clock before the server starts.
This is a limit of what can be known: if the host and most servers call an epoch old, the others look just like liars and clocks that are ahead. (`TestAServerWhoseClockIsBehindBelievesFourPeers`)
