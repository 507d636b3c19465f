# A hold that no honest server keeps does not stop a deletion that is signed already

Open.

**Kind.** Saved entries can be lost.

**Effect.** If `publish` has said that a hold is not in force, and all servers that got it lie or lose their disks, cuts and purges from before it still erase what it covers. So does an authority whose disk is put back to before such a hold, and a clearance that was signed before it and is published while its servers are away. Publish each hold until seven servers have it, and do so before you copy a cluster file that releases its hosts to any server's disk.

**Breaks.** 46, 50.

**Shown by.** `TestAHoldOutlastsTheDisksOfAllServersThatHaveIt`.

**Found by** an independent tester. It is what remains of [a hold on three servers](hold-on-three-servers.md) and of [a forgotten quiet hold](disk-image-forgets-a-quiet-hold.md).

**Two histories for each case.** In each pair, every honest server that can be heard sees the same. In the last two, it must erase in the second history, or expiry would free no room. In the first it could wait for a clearance.

| Case | With the hold | Without it |
|---|---|---|
| Liars, or lost disks | Cuts or a purge are signed. A hold reaches three servers, which deny it or come back with new disks. The orders are published. | The same orders are published, and the same three deny any hold, or have new disks. |
| An older clearance | A clearance is signed. A hold reaches three servers, which go down. The clearance is published by someone who [lacks the hold's file](clearance-goes-out-beside-a-later-hold.md). | The three are down, and the clearance is published. |
| The authority's disk is put back | A hold reaches no honest server, and an image from before it replaces the authority's disk. That authority signs cuts and clearances. | The authority signs the same, from the same bytes. |

No protocol with an offline authority ends the first two. Some word of the authority is the last before a server erases, and a hold can be signed after that word and reach only liars.
But a protocol can choose which word that is, so the first case can be narrowed to the second.

**What was tried.** We had servers erase only on a clearance, even with all ten heard, which is a change of two lines. The test then passes: what could be read when the hold was signed is kept. We took it out again.

- For purges, the runbook for full disks would free no room without a second visit to the authority. Writes would stay stopped for whoever follows it as released. So we went on with cuts alone.
- The last week's expired entries are then always on the disks, and a hold suspends all cuts that are not erased. With all ten up, a quiet hold brought back 4 of 4 expired records, and it does that for every host, since no server knows whom it covers.
  The runbook places such a hold at each break-in. Three tests of rebuilds in `test/attack` failed, each because expired entries came back.
- Expired bytes would stay for up to three weeks, where the released runbook says two. That is 8% more storage at 90 days.

So every cluster would pay in plain use, for a case in which `publish` has failed with NOT IN FORCE and the older orders are published all the same.

**What is left to try.** Servers could keep unerased epochs for a hold without serving them again, until the authority names the held lives. That would end the second cost, and is another design for holds.
They could also demand a clearance only while some peer's disk is newer than the cut. That would cover lost disks, but neither liars nor old images.

**Checked by** an independent tester, by reading. The pairs for liars, an older clearance and a restored authority are sound, given that room must be freed while three servers stay away.
The first row alone is no proof, so lost disks have a fix left to try: the clearance while a peer's disk is newer than the order. In a week without a new disk, that has none of the three costs.

**A wrong proof.** We had first held that no fix is possible at all. An independent tester showed that this is so only if the authority's disk is put back too, and that we had overstated the cost of a clearance, which rides in the next week's files.
