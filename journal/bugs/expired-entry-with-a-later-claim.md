# An entry that claims a later time expires, and its window has no finding

Open. It is fixed for claims that lie before the day of the expiry.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a host's clock was ahead by more than the retention, those entries expire at their true age. A later window that had them by their claimed time then has no `expired` finding. They were not truly sealed in it.

**What to do.** Ask for a window around the true time of those entries.

**Breaks.** 47, 80.

**Shown by.** `TestAnExpiredEntryThatClaimsAFutureTimeIsReportedInItsWindow`.

**Found by** an independent tester.

**How it showed.** The retention was seven days. Ten days earlier, a host had logged with its clock five days ahead. `search --since 6d` found the line before the weekly expiry, and exited with 0 without it afterwards. `expire sign` had named that claim as its reason not to cut.

**Cause.** The servers keep an epoch that claims a time after the date, but [a sighting raised the cut](clock-ahead-puts-off-expiry.md) past it. A rebuild goes by the cut's date.

**Fix.** No sighting raises the cut of a life at which such a claim has stopped the servers, until it is two retentions old. `expire sign` names no obstacle that it has passed.

**What is left to try.** A claim that lies in the future keeps nothing, or a thief could put expiry off for ever. Nor does one that is ahead by under an hour keep a sighting from cutting.
The cut could carry the earliest and the latest of the claims that lie after its date. With both, an entry that claims the year 2100 would not open every later search, since a search judges only up to the present.
That was designed, and has not been built. Each cut must take over the claims of the one before it, and a sighting would have to read the epochs that it now passes by their summaries.
Unlike a whole cut, one that keeps an epoch has no spare bytes. A server or an investigator of an earlier release could then read no answer that carries it, so the new form needs a switch in the cluster file.

**Tests.** `TestASightingPassesAYoungClaimOnlyAfterAnotherRetention` and `TestAClockThatWasAheadJustBeforeTheDateIsAnObstacle`.
