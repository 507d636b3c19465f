# A restart with an old clock and no network hides a stop from the windows inside it

Open.

**Found by** a tester who attacked the fix for [stops that end at a future time](bug-crash-ends-at-a-future-time.md). It is older than that fix.

**How it shows.** An emitter is stopped for 95 s. It comes back with its clock an hour behind, while it cannot save. The clock is put right before the servers answer, and that epoch gets no entry.
A rebuild and an audit of a window from 78 to 88 s into the stop are `intact`, with no entry and no finding. That was so in both of two runs of separate programs, whose emitter was built with a clock that can be set.
With a right clock they are `open`. A window that begins before the stop, or within 70 s of it, is `open` too. An intruder needs no key for this, and a machine that boots without a clock of its own can do it by accident.

**Cause.** The stop is taken to end at the time that the next checkpoint claims. Only receipts that are sealed while the clock is still behind refute that (R25).
The rest is an epoch without entries that seems to last an hour, and whose receipts come at its end, which is what an idle host seals in an outage.

**What a fix needs.** A rule in both verifiers, which has not been tried. It could leave a window open if its end lies between the claimed and the witnessed time of a restart.
That would also hit an honest host that restarts in an outage, unless it is kept to checkpoints that claim a time before the stop, which an intruder can avoid.

**Test.** `TestAStopIsNotHiddenByARestartWithAnOldClockAndNoNetwork` in `rebuild`, expected to fail.
