# Four clocks that were ahead put off a life's expiry

Open. Too much is kept, and nothing is lost.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A life that wrote while four servers' clocks were far ahead is not cut beyond that epoch until the false date is old, or until those servers have new disks.

**Shown by.** `TestClocksThatWereAheadDoNotPutOffACut`.

**Cause.** [A server's date is never revised](date-from-a-clock-that-was-ahead.md), and it consents to no cut of what it dates after the cut's date.

**What is left to try.** The authority's [sighting](../sightings.md) proves the epoch's age. A server could be shown a signed one, and take it for a date. But the servers' dates are what still guards against a wrong clock on the authority,
so it could only replace a date that lies in the server's own future.
