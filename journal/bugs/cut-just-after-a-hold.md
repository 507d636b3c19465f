# A cut that comes within 30 s after a hold deletes what is on hold, on every server

Fixed.

**How it showed.** Three liars had a cut that had reached nobody else. One honest server was cut off from the other six, which had a hold. Ten seconds later the liars showed it their cut.
It obeyed, that made four who showed the cut, and all seven honest servers deleted the held epochs.

**Cause.** A server judged a cut by the cluster files that six peers had named [in the last 30 s](cut-on-a-server-that-missed-a-hold.md). Those answers were true when they were given, and were used later.

**Fix.** It asks its peers once a cut has come and has passed its checks, and obeys only when six have answered that question with files that it knows.

**Cost.** Each message with new cuts, of which there can be 1,024, waits for one round trip to the peers. A server with fewer than six peers in reach refuses cuts from the first moment, and gets them later.

**Test.** `TestAServerThatHasOnlyJustBeenCutOffTakesNoCut` in `internal/server`. `TestANewDiskGetsTheCutsOfPeersThatComeBackOneByOne` shows that a peer is asked even while its list is left alone. Four other tests had three servers obey a cut by publishing it just after the others had stopped. They now put it on those servers' disks.

**Found by** someone whom this entry did not record when it was written.
