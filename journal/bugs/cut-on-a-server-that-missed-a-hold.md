# One new disk let three liars delete what was on hold, on every server

Fixed.

**How it showed.** All seven honest servers had a hold, and three others had a cut that ignored it. One honest server got a new disk, and started from the cluster
file with which it was installed. It obeyed the cut before it had heard an honest peer. That made four who showed it, and all seven deleted the held epochs.
A server that was down or cut off when the hold was placed would do the same.

**Cause.** Four servers confirm a contested cut because one of them is honest. But that one took cuts before it knew its peers' cluster files.

**Fix.** A server takes a cut only if it knows the files that six peers have named in the last 30 s, and it judges the cut by all of those (`Repairer.PeersFiles`).

**Cost.** A server with fewer than six peers in reach refuses cuts, after waiting for 5 s, and gets them later. It is not ready at such a time anyway.
A hold that was less than 30 s old could still be missed, which is [fixed too](cut-just-after-a-hold.md). `TestRepairBringsNothingBackFromBelowACut` now puts its cut on the lone server's disk.

**Tests.** `TestANewDiskDoesNotLetThreePeersSpreadACutThatAHoldContests` and `TestAServerThatIsCutOffTakesNoCut`.

**Found by** someone whom this entry did not record when it was written.
