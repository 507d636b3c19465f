# A held period of which nothing was deleted was reported as expired

Open. The case that showed it is fixed.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a cut goes by the servers' dates alone, and a hold ended before its date, a window inside that hold still gets an `expired` finding for earlier entries.

**Breaks.** 24, 47.

**Shown by.** `TestConsentsAloneDateACutBeforeAHoldThatHasEnded`.

**Found by** an independent tester.

**How it showed.** A window inside a dated hold got an `expired` finding for entries from five days earlier, and `search` called a part of it deleted.

**Cause.** A cut that a hold had stopped kept the date of the whole plan.

**Fix.** The authority dates such a cut by the last second before the hold. It already cut no further than a sighting from before then, and the servers consent to nothing later either.
A whole cut still says [by which later date the life was retired](delegation-makes-a-silent-host-absent.md). A cut that was signed earlier keeps its date.
So does one that only the servers' dates back, if the hold ended before the plan's date: the life may have begun after that hold.

**Options that lost.** Our first try went only by sightings, and missed `--by-servers-dates`. A rebuild could go by the first checkpoint that is kept. But then a host's time would take a doubt away.

**What is left to try.** A consent could carry the start of the hold that has stopped it, which changes its format.

**Tests.** `TestAPeriodOnHoldIsNotReportedAsExpired` and `TestACutGoesNoFurtherThanASightingThatIsOldEnough`.
