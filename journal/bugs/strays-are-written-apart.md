# A window does not hold the entries that follow a clock which had passed its end

Limit. Promise 24 used to say that a window holds exactly the entries that lie in it. It now excepts strays, which R23 writes apart.

**How it shows.** A host's clock jumps beyond a window's end, and comes back. The next entries claim a time in the window. A rebuild of that window does not return them as valid.
It names them in a `clock` finding, counts them in `entries_withheld`, writes them to `--apart`, and is not `intact`.

**Why no rule can tell.** Two histories give the same stream:

1. The clock was ahead for a moment. The later entries truly lie in the window.
2. The window had truly ended. An intruder then set the clock back, to put entries into it.

**The honest answer** gives the investigator those entries, and does not vouch for their times.

**Tests.** `TestAWindowIsNotIntactIfLaterEntriesClaimIt`. In the scenario `clocks`, the judge allows a saved entry to be missing from a window only if it is a stray, and is in the `--apart` file byte for byte.

**Found by** the promise check.
