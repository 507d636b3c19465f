# A held period of which nothing was deleted was reported as expired

Fixed.

**Found by** an independent tester.

**How it showed.** A window inside a dated hold got an `expired` finding for entries from five days earlier, and `search` called a part of it deleted.

**Cause.** A cut that a hold had stopped kept the date of the whole plan.

**Fix.** The authority dates such a cut by the last second before the hold. It already cut no further than a sighting from before then, and the servers consent to nothing later either.
A whole cut still says [by which later date the life was retired](delegation-makes-a-silent-host-absent.md). A cut that was signed earlier keeps its date.
If the hold ended before the plan's date, the life may have begun after it. So `expire ask` proposes the same cuts again, with the hold's start for a date, and seven consents to that date the cut.
They do not consent to the whole cut of a life that was retired only after the hold's start. Such a life may have had entries in the held window, so the finding stays.

**Options that lost.** Our first try went only by sightings, and missed `--by-servers-dates`. A rebuild could go by the first checkpoint that is kept. But then a host's time would take a doubt away.
A consent could name the hold that has stopped it, but that changes its format, and asking again works with the servers of earlier releases too.

**Tests.** `TestAPeriodOnHoldIsNotReportedAsExpired`, `TestACutGoesNoFurtherThanASightingThatIsOldEnough`, `TestConsentsAloneDateACutBeforeAHoldThatHasEnded` and `TestOnlyACutThatAnEndedHoldHasStoppedIsDatedBeforeIt`.

**An independent tester checked the argument,** by reading. This entry had called the finding right for a life that was retired after the hold began. That is not shown. If all its entries precede the hold, none in the window has expired, and the finding is cautious but needless. No test shows that case.
