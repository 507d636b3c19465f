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

**What remains.** A claim that lies in the future keeps nothing, or a thief could put expiry off for ever. Nor does one that is ahead by under an hour keep a sighting from cutting.

**What was tried.** [A patch](../cuts-that-carry-claims.patch) has each cut carry the earliest and the latest time that its expired epochs claim ahead. It has the walk, the consent, the cut and the rebuild, without the second verifier.
Three entries claimed a time that was a year ahead, and each of the next 60 weeks was then asked for:

| The clock | Weeks with `expired` | Weeks that had such an entry |
|---|---|---|
| Was wrong from the emitter's start | 1 | 1 |
| Jumped while the emitter ran | 52 | 1 |

So it mends the first case, and in the second it makes every search of the fleet exit with 5 for a year. With one line that claims the year 9999, an intruder would get that for as long as the life is listed.
That is worse than the bug, in which the search's claim is true by the real time, so the patch was not taken.

**Why no narrower rule is sound.** A server sees only the earliest and the latest time of a batch. Take a batch whose first entry is of today, and whose last is of next year. Whether a third claims a time in some window between
shows only in the ciphertext, which the expiry erases. So a cut must doubt every window between, or miss that entry. To keep such batches instead lets a thief put expiry off for ever.

**What is left to try.** An emitter could end its batch when its clock jumps, and a cut could carry a few ranges of batches. That helps honest hosts, and leaves the thief's false alarm.
Earlier releases could read no answer with such a cut, so it needs a switch in the cluster file.

**Tests.** `TestASightingPassesAYoungClaimOnlyAfterAnotherRetention` and `TestAClockThatWasAheadJustBeforeTheDateIsAnObstacle`.
