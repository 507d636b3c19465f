# Clocks that were behind got young entries cut

Fixed.

**How it showed.** The clocks of a host and of six servers were 100 days behind. One of those servers dated today's epoch 100 days back, although four peers told it the true time. Such an epoch could be cut early.

**Cause.** A server goes by [the fifth latest of its peers' clocks](wrong-clock-ages-records.md), and only the servers' dates said how old an epoch was.

**A wrong guess.** This entry called that a limit, since three liars and one clock that is ahead look the same as those four peers, and believing them [dates an epoch outside every grant](four-clocks-date-a-repair.md).
That is true of the date. It does not follow that a cut must rest on the date alone.

**Fix.** The authority cuts nothing that it has not seen itself, a retention ago: see [sightings](../sightings.md). What an existing cluster held at its first sighting has only the servers' dates, for good.

**Tests.** `TestClocksThatWereBehindGetNothingCutEarly` in `internal/server` has all ten clocks behind, and checks the cut. It replaces a test that had six behind, and checked the server's date, which is still wrong.

**Found by** someone whom this entry did not record when it was written.
