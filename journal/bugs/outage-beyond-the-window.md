# An outage during a search beyond the window was not reported

Fixed.

**How it showed.** It was found by reading, and then reproduced. A window had a fork that the host's receipts file settles, or receipts that were sealed many epochs later. The servers failed while the rebuild read
the epochs between, and were back for the window's own. The report said that no receipts choose between the rivals, and had no `unavailable` finding, so nothing told the investigator to try again.
Likewise, an audit called a revoked life `open` when the servers had failed during its search for the receipts that show the revocation.

**Cause.** The verdict counts the servers that accounted for each epoch which it is given. These epochs are not given to it, and their count was dropped.

**Fix.** Such readings lower the count with which the fold is finished, as the search for retired keys already did. An audit that is left open takes that over from the rebuild of its first moment.
The walk back to a window's left edge was examined too, and needed no change: after an outage it begins earlier, and passes on all that it reads from there.

**Cost.** Such a report is at best `incomplete`, even if the epochs that were missed had nothing to add. No format changed.

**Tests.** `TestAnOutageDuringTheSearchForWhatSettlesAForkIsReported`, `TestAnOutageDuringAnAuditsSearchForReceiptsIsReported` and `TestAnOutageOnTheWayBackToAWindowsEdgeIsHarmlessOrReported`, in `rebuild`. The last passed before the fix.
