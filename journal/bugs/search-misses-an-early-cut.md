# A search exited with 0 over a hit that an early cut had taken

Fixed.

**How it showed.** All servers' clocks were 60 days behind while a host wrote, and during an expiry with `--by-servers-dates`. Afterwards a search of the seconds around a deleted entry said "covered in full". The promise check had twice lacked such a hit.

**Cause.** A rebuild reported a cut only if the cut's date reached the window, and that date came from the slow clocks.

**Fix.** A cut is also reported if the window begins before the first checkpoint that is kept. Both verifiers do so.
And no server consents by its own dates to the whole cut of a life whose last epoch claims a later time. That epoch stays to refute the date, until a sighting of it is old by the authority's clock too.

**Options that lost.** A cut could say that no sighting backs its date. Each host that the first expiry after an upgrade takes whole would then be `expired` in every window of the retention.

**The second fix.** A whole cut now [says how its life ended](whole-cut-makes-a-killed-host-intact.md), so those of earlier releases can be told apart. At first they got an `expired` finding only where they made a window `stopped`.
That missed a life that was retired by the same slow clocks, and one beside which another life ran. A life that ended and was retired in November under right clocks, and one that did so in January while the clocks showed November, leave the same cut and nothing else.

So such a cut now proves only that the life was deleted. It is no retirement, and every later window gets `expired`. Only another life lifts that, by receipts which show that the servers had the revocation before the window. Both verifiers do so.
The guess from the cluster file's history, whether an earlier release's cut had waited for a retirement, is deleted.

**Cost.** A search of the fleet is `open` for as long as it lists a host with such a cut, which is at most 90 days more than the retention. If that host has a later life it stays listed. Then run `revoke host NAME --life N` for the old one, and windows that begin after that are covered again.

**What no rule can mend.** Such a life leaves the lists of the fleet by its cut's date, and so too early if that is. A rebuild that names the host still shows it.

**Tests.** `TestACutThatIsDatedTooEarlyIsStillReported`, `TestALifeThatClaimsToEndAfterTheDateKeepsItsLastEpoch`, `TestAWholeCutThatIsDatedTooEarlyIsStillReported`, and five cases of `absence.json`.

**Found by** the promise check, and traced by an independent tester.
