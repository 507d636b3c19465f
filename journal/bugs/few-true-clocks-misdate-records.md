# Records get wrong dates while fewer than five peers tell the true time

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A server can date records wrongly for good if under five of its peers tell the true time, and its own clock is wrong or five peers are ahead. Grants and expiry go by those dates. While it hears only four peers, and both its clock and the host's are far behind theirs, its repair of that host waits for a fifth.

**What to do.** Mend the servers' clocks before a repair or a refill.

**Shown by.** `TestFourTrueClocksAreEnoughForRepairToGoOn`, and `TestTheOnlyFourPeersDoNotSetTheDateOfWhatIsRepaired` for the wait.

**Breaks.** 4, 48.

**Found by** a review.

**Evidence.** Only that test shows it, and it was not tried on the programs. It is what the fixes for [clocks that are behind](wrong-clock-ages-records.md) and [ahead](four-clocks-date-a-repair.md) have left.

**Cause.** A date rests on the fifth latest of the peers' clocks, and is never revised.

**What is left to try.** Date an epoch by the seven receipts that its host seals, or revise a date once the clocks agree. Neither has been tried.

**What is fixed.** While only four peers had answered since a start, repair went by those four, so three liars and one wrong clock could date an epoch far ahead.
A date more than a minute beyond the server's own clock now needs a fifth clock: a peer's, or the time that the host has signed. Without one, that stream's repair waits, and the log says why.
`TestTheOnlyFourPeersDoNotSetTheDateOfWhatIsRepaired` shows it. To take the server's own time instead would make the epoch old for good where it and the host are both behind.

**Why no count of clocks settles the rest.** A server hears three peers that agree with its clock, and four that are 100 days later. In one history the four are three liars and a wrong clock.
In the other the three are liars, and the wrong clock is its own. To wait would let three liars stop the repair in the first.
A second review found that sound, but only for rules that count clocks. It says nothing of dating by receipts.

**A failed attempt.** We let repair keep the latest date that seven peers' clocks do not refute. That passed the marked test, and brought back the first history:
`TestFourClocksThatAreAheadDoNotSetTheDateOfWhatIsRepaired` and `TestTheOnlyFourPeersDoNotSetTheDateOfWhatIsRepaired` got dates 100 days ahead.
Keeping both dates, the later for expiry and the earlier for a grant's end, would change the format of every record, and was not tried.
