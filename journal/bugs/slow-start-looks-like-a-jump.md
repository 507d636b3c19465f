# A slow start looked like a jump of the host's clock

Fixed.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If an epoch's keys took over ten seconds to prepare, a rebuild gave a host with a true clock a `clock` finding with the cause `maybe-paused`. The verdict stayed `intact`.

**Breaks.** 26.

**Shown by.** `TestASlowStartIsNoJumpOfTheClock`.

**Found by** [a run of the whole fleet](../where-the-time-goes.md), in which seven hosts on one starved machine had that finding from their first entry.

**Cause.** The emitter read its clock for the checkpoint, waited for the keys, and only then read its uptime. The next batch had the two readings together, so the clock seemed to have gained on the uptime.
The test gives the same finding at the same place. The run's own streams were not kept, so it is not shown that this was its cause.

**Fix.** The checkpoint's uptime is dated back to the moment at which the clock was read. What earlier releases have sealed keeps its finding.
