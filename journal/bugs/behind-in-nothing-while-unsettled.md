# `status` showed "ready" and 0 behind for a server that lacked a saved batch

Fixed.

**How it showed.** A server had tried and failed to fetch a saved batch, or did not hear one of its holders. The margin and the notes said so.
But `state`, `behind_entries` and `seconds_to_go` were those of a level server, and a script that reads only them would go on to the next disk.

**Cause.** A server's own count leaves out what it has failed to get, and what fewer than four peers show.

**Fix.** `status` counts at least one entry for each unsettled stream, and shows no time to go that the server has not given.
The Status message and the metrics are as before, with the two figures apart.

**Cost.** While three servers are silent or lie, an unsaved batch on one honest server keeps the figure of the others above 0. It looks just like a saved batch
whose other three holders are out of reach. Those servers stay `ready`.

**Test.** `TestAServerThatMayLackSavedEntriesIsNotShownAsBehindInNothing`.

**Found by** someone whom this entry did not record when it was written.
