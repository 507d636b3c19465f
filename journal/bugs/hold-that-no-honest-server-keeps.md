# A hold that no honest server keeps does not stop a deletion that is signed already

Open.

**Kind.** Saved entries can be lost.

**Effect.** If `publish` has said that a hold is not in force, and all servers that got it lie or lose their disks, cuts and purges from before it still erase what it covers. So does an authority whose disk is put back to before such a hold, and a clearance that was signed before it and is published while its servers are away. Publish each hold until seven servers have it.

**Breaks.** 46, 50.

**Shown by.** `TestAHoldOutlastsTheDisksOfAllServersThatHaveIt`.

**Found by** an independent tester. It is what remains of [a hold on three servers](hold-on-three-servers.md) and of [a forgotten quiet hold](disk-image-forgets-a-quiet-hold.md).

**Two histories.** Cuts are signed. In one history a hold then reaches three servers, which deny it or come back with new disks. In the other there is no hold, and they do the same.
All ten servers show the same in both. Only the authority differs, and not even that if its disk is put back.

**What is left to try.** Servers could erase only on a clearance, even with all ten heard. That would cover all but the disk that is put back. Every purge would then take two visits to the authority before it frees any room, and every expiry would keep its bytes a week longer.

**An independent tester's check of the proof.** It is sound only if the authority's disk is put back too. Otherwise the two histories differ, and always demanding a clearance is a fix that has a cost, and that was not tried. So we were wrong to hold that no fix is possible at all.
We had also overstated that cost as two visits for each expiry, although a clearance rides in the next week's files. The case of the older clearance is from the tester's reading, and was not run.
