# Under the whole fleet, servers that return do not catch up

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** While 40,000 hosts write, three servers that return stay millions of entries behind. A rebuild beside three liars has then called honest hosts `incomplete` or `open`, although it had all their entries.

**What to do.** Lower the load until `status` calls them ready, and rebuild again.

**Breaks.** 6, 21, 42, 54.

**Shown by.** No marked test, since it takes the whole fleet.

**Found by** the runs of the whole fleet.

**Evidence.** [Where the time goes](../where-the-time-goes.md) has the runs. That the lag causes those verdicts has not been shown.

**What is left to try.** Give repair a rate that it keeps under any load.
