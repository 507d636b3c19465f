# On a slow link, seven words were never fresh at one moment

Open in part.

**How it showed.** `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun` failed now and then on a crowded machine. Receipts kept coming, but the oldest batch stayed unsaved for up to 38 s.

**Cause.** A word is fresh for ten seconds from its challenge (R36), and a server was challenged again only once it had answered. With seven seconds of offers in the link, each server's word
was fresh for three seconds in every seven, and the servers were out of step. The link was that full because one quick answer could set the window to many times what had been saved.

**Fix.** A challenge that has had no answer for two seconds is followed by another.

**What was tried for the rest.** A window that grows by no more than what is saved removed the long gaps. But batches then waited 21 s behind relays whose saves all take 4.5 s, where
`TestAHostKeepsPaceByRelaysWhoseSavesAreAllLate` allows 13.5, and three more tests rely on a window that opens at once. So that is not in.

| Clusters of that test, 60 to 140 at once | Gaps over 25 s | The longest |
|---|---|---|
| Before | 4 of 60 | 38 s |
| The window alone | 1 of 60 | 29 s |
| **The challenges alone** | **1 of 120** | **32 s** |
| Both | 0 of 140 | 20 s |

**Cost.** A server that is slow to answer gets up to five challenges for an epoch in ten seconds, where it got one.

**Test.** `TestSlowWordsThatAreOutOfStepStillSave`. In `TestAHostOnASlowLinkSavesTheBacklogOfAnEarlierRun` the check of the longest gap is expected to fail now and then. Its other checks are not.
