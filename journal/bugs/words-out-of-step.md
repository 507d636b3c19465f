# On a slow link, seven words were never fresh at one moment

Fixed.

**How it showed.** `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun` failed now and then, with no save reported for up to 38 s. That had three causes, and the last was the test's own.

**The words were out of step.** A word is fresh for ten seconds from its challenge (R36), and a server was challenged again only once it had answered. With seven seconds of offers in the link, each server's word
was fresh for three seconds in every seven, and not in the same three. Now a challenge that has had no answer for two seconds is followed by another.

**The window was too large.** It was set from all the bytes that were open when an offer was made, and from the time that this one offer took. But those bytes may have crossed the link long before,
and only have waited for their receipts. On a fake clock, a pause of the servers of one second put 16 s of offers into the link, and nothing was saved for 21 s.
The time now counts from the oldest of those offers, less the route's own delay. So the window rests only on what the link has certainly carried, and still opens at once on a quick route.

A window that grows by no more than is saved was tried first. It made batches wait 21 s behind relays whose saves all take 4.5 s, and is not in.

**The test took a wait for reports for a wait for saves.** A run's first epoch has a random length, so now and then it ended while the test wrote its backlog. The next epoch's entries are reported only once a batch
with its checkpoint's receipts is saved (R11), and that batch is behind the whole backlog. With that turn forced, reports pause for 36 s while batches are saved all along. `emit` goes by those saves, and does not give up.
The test runs on the real clock, and begins a whole epoch before its outage. Its two cases still allow 25 s between reports. A third turns the epoch in the outage, and allows 25 s in which the backlog does not shrink.
The limit on reports cannot hold there. The receipts do not exist before the outage ends, and by then the whole backlog is sealed and chained ahead of any batch that could carry them. Batches count as saved in order,
and this link needs over 30 s for those. To report sooner would let an old copy of the host fork what was reported (R11).
Earlier counts of failures in some hundred runs did not tell this cause from the others.

**Cost.** A server that is slow to answer gets up to five challenges for an epoch in ten seconds, where it got one. On a route that is kept full, the window is up to half as large as it was.

**Tests.** `TestSlowWordsThatAreOutOfStepStillSave` and `TestAPauseOfTheServersDoesNotMakeAHostFillASlowLink`, on a fake clock, and `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun`.

**Found by** someone whom this entry did not record when it was written.
