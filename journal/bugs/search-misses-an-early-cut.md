# A search exited with 0 over a hit that an early cut had taken

Open. It is fixed for every cut but some whole ones that earlier releases have made.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** An earlier release may have cut a life whole with `--by-servers-dates` while the servers' clocks were behind. If that life was also retired by those clocks, or another life of its host ran beside it, a window after the cut's date does not report its entries as expired.

**Breaks.** 80.

**Shown by.** `TestAWholeCutThatIsDatedTooEarlyIsStillReported`.

**How it showed.** All servers' clocks were 60 days behind while a host wrote, and during an expiry with `--by-servers-dates`. Afterwards a search of the seconds around a deleted entry said "covered in full". The promise check had twice lacked such a hit.

**Cause.** A rebuild reported a cut only if the cut's date reached the window, and that date came from the slow clocks.

**Fix.** A cut is also reported if the window begins before the first checkpoint that is kept. Both verifiers do so.
And no server consents by its own dates to the whole cut of a life whose last epoch claims a later time. That epoch stays to refute the date, until a sighting of it is old by the authority's clock too.

**Options that lost.** A cut could say that no sighting backs its date. Each host that the first expiry after an upgrade takes whole would then be `expired` in every window of the retention.

**What is left to try.** A whole cut now [says how its life ended](whole-cut-makes-a-killed-host-intact.md), so those of earlier releases can be told apart. Wherever a window is called stopped because of one, it now also gets an `expired` finding.
For a retired life there is no exact answer. A life that ended and was retired in November under right clocks, and one that did so in January while the clocks showed November, leave the same cut and nothing else.
A finding for both would end the silent miss, but make every search of the fleet `open`, for as long as any retired host of an earlier release is listed.

**Tests.** `TestACutThatIsDatedTooEarlyIsStillReported` and `TestALifeThatClaimsToEndAfterTheDateKeepsItsLastEpoch`.

**Found by** the promise check, and traced by an independent tester.

**An independent tester checked the argument,** by reading. It is no proof. The two cuts are alike, but a finding for both was left out only for its cost. And there is no argument about a life beside which another ran.
