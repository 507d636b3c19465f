# While honest servers are down, liars can hold a rebuild for many minutes

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** While three servers are down, liars who trickle junk can hold up a rebuild for 5 to 10 minutes. Waits for needed shares that do come, and for a thief's large epochs, have no bound.

**Breaks.** 43.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was shown in the simulator, and not on the programs. In [seed 4103765](one-schedule-hangs.md), a rebuild of one entry took 284 simulated seconds and returned nothing. The longer times were only read.

**Cause.** [Each wait](../liars-and-a-rebuilds-time.md) has a bound of its own, and their sum has none. Which of them added up in that schedule has not been traced.

**What is left to try.** Charge all time without proven progress to one account for the run, and say `incomplete` when that is spent. No fix has been tried.
