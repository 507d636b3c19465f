# A new disk called entries lost that had expired

Fixed.

**Found by** an independent tester.

**How it showed.** Last week's cut had erased. This week's only hid, since a server was dead, and a hold overtook it. That server then got a new disk. It listed last week's entries in `lost-entries`, and stayed out of the margin. A quiet hold on another host was enough. That breaks promises 38, 42 and 47.

**Cause.** Peers show only their highest cut. A hold contests that one, so the new disk fetched what was held and made the cut a fence. It then had no cut at all to explain the beginning.

**Fix.** Before a server calls a hole lost, it looks for a fence above it. It takes that cut without erasing, and suspends it, as its peers have. This happens once for each pass, and only when repair has brought all that it can, since each suspension makes the server compare anew.

It would have been less code to let the fence excuse the hole. But a fence is kept only in memory, and is shown to nobody. After a few more new disks, under four servers would have shown any cut, and rebuilds would have reported a gap.

**Cost.** A true loss below a cut that four peers show is not listed. Servers with a suspended cut never listed it, and a rebuild calls it expired.

**Test.** `TestANewDiskCallsNothingLostThatAnEarlierCutHasErased` in `internal/server`.
