# A steady input of a run that began in an outage was refused in the next one

Fixed.

**Found by** a tester who attacked the last fixes before efb34bfc.

**How it showed.** An emitter with four inputs started while its link was down, and got 176 datagrams of 4 KiB a second for 220 s. Two seconds after that backlog was saved, the link was cut for 75 s.
It refused and counted 3,795 datagrams, where d237626 refused none.

**Cause.** Since [the fix for narrow links](flood-on-a-narrow-link.md), no habit is learned while a backlog is saved. So this input never got one, and passed for a flood.

**Fix.** An input that came before the run's first save, and has no habit, gets what it has brought on average as its first one, as soon as the host saves faster than that. A flood that came faster than the host saves gets none from it.
In one run each with real processes, the second outage cost 3,956 datagrams without the fix and none with it.

**Cost.** Such an input is believed even if it was a flood, provided that the host can save it. It could have got the same habit while the servers were there.
Until the rate of saving has been measured, which takes up to about a second, [it still passes for a flood](steady-input-refused-after-an-outage.md). That cost 18 datagrams in that run, and 127 without the fix.

**Tests.** `TestASteadyInputOfARunThatBeganInAnOutageLosesNothingInTheNext` in `internal/host/batching` fails without the fix. `TestAFloodOfARunThatBeganInAnOutageGetsNoHabitFromIt` passes with and without it.
