# A host can save only one batch a minute behind a hostile relay

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** Behind a hostile relay that delivers to only seven servers, an honest host can save about one batch a minute, although eight honest servers are up. Nothing is lost, and its spool keeps the rest.

**Shown by.** No test yet. The simulator met it once in about 1,900 schedules.

**How it showed.** Seed 19 failed at ba54f474, with [a corrected count of the faults](../simulator-in-ci.md#two-schedules-had-a-fourth-fault). It has the switch, three re-keyings, two `truncate` liars, a `seven` relay and the fault `stale-receipt`.
After healing, one host saved two marked batches in 180 s, and could not stop cleanly. The other hosts could.

For each batch, two servers answered through the relay that fewer than seven had voted, and five that fewer than seven had stored it. One of the two had a new disk, and called itself whole.

**Cause.** Unknown. We have not found why those two did not store on their peers' word, nor why the host did not turn from the relay (R32).
