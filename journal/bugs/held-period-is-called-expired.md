# A held period of which nothing was deleted is reported as expired

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A window inside a dated hold gets an `expired` finding for earlier entries, and `search` calls a part of it deleted.

**Breaks.** 24, 47.

**Shown by.** `TestAPeriodOnHoldIsNotReportedAsExpired`.

**Found by** an independent tester.

**Cause.** By reading, a cut that a hold or a sighting has lowered keeps the plan's date.

**What is left to try.** Date each cut by what it takes, such as the hold's start. That was not attempted: servers also group their cuts by date, and the authority would have to know which hold has stopped each life.
