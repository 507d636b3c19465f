# Freezes of under two seconds can be repeated unseen

Open.

**How it shows.** An emitter is stopped forty times for 0.9 s, 20 ms apart. The rebuild says `intact`, with no finding.

**Cause.** An idle emitter looks at its clock once a second, and counts no stall that is shorter than another second.

**What is left to try.** No fix has been built yet. Look at the clock every 100 ms, and add up all lateness. That costs processor time on idle hosts.

**Test.** `TestFreezesOfUnderASecondAddUp`. Expected to fail.
