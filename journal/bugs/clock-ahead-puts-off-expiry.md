# Four clocks that were ahead put off a life's expiry

Fixed.

**How it showed.** A life that wrote while four servers' clocks were far ahead was not cut beyond that epoch until the false date was old, or until those servers had new disks.

**Cause.** [A server's date is never revised](date-from-a-clock-that-was-ahead.md), and it consents to no cut of what it dates after the cut's date.

**Fix.** A server now signs its own time into its answer for a [sighting](../sightings.md). A sighting that is a retention old, by the authority's clock and by seven servers', proves the age of all below it.
The authority cuts that far whatever date a record has, if seven servers sign that the retention has passed. Deleting early still takes a wrong clock on the authority and on four honest servers.
A sighting that was taken under wrong clocks counts for nothing here, and the next week's does.

**The other options.** A server could disbelieve a date in its own future. That is three lines, but a clock that was 30 days ahead leaves no such date by the time that it matters.
It could also take an old checkpoint as proof for the epochs before it, but that does nothing for a life's last epochs.

**What it leaves.** The cut comes a retention after the first sighting under right clocks. An older cluster's first sighting does not count, and `--by-servers-dates` uses none.
A sighting ignores holds, so a life that a hold names is still cut only by the servers' dates, until the hold is released.

**Tests.** `TestASightingRaisesACutOnlyIfAllClocksCallItOld` in `internal/protocol/expiry`, and `TestClocksThatWereAheadDoNotPutOffACut` in `internal/server`.
The second had no sighting, without which the authority cuts nothing anyway. It now takes one, wants the same cut, and also has all ten clocks ahead.
