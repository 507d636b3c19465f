# A hold that no honest server keeps does not stop a deletion that is signed already

Open for lost disks, and a limit for liars. The one false claim is fixed: `hold --quiet` said "The hold is in force" while only the authority's folder had it.

**Kind.** Saved entries can be lost.

**Effect.** If a hold has reached fewer than seven servers, and all of those lose their disks, a deletion that was signed before it still erases what it covers. `publish` has then said NOT IN FORCE.

**What to do.** Publish no cut, purge or clearance until `publish` says that the hold is in force.

**Shown by.** `TestAHoldOutlastsTheDisksOfAllServersThatHaveIt`.

**How it shows.** If `publish` has said that a hold is not in force, and all servers that got it lie or lose their disks, cuts and purges from before it still erase what it covers. So does an authority whose disk is put back to before such a hold, and a clearance that was signed before it and is published while its servers are away.

**Fix.** A hold counts once seven servers have it, as an entry does. Promises 46 and 50 now say so, and `hold` always says NOT IN FORCE, since an authority that was put back from an image cannot know that it has signed nothing.

**Tests.** `TestAHoldOnSevenServersOutlastsThreeOfTheirDisks` has the hold that is in force. `quiet-hold-after-a-purge.txtar` and `misspelt-orders.txtar` show that one on fewer servers is never called so.
The marked test passes only if a server whose peers have new disks waits for a clearance.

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

**A second attempt, for lost disks.** A server erased only on a clearance while its own disk or a peer's was newer than the order. Each data folder noted when it was made, and each ping asked for that date.
A cut does not say when it was signed, so we took the earliest possible time: its date plus the retention. That came to 83 lines in nine files, with a new file on disk and a new question among peers.
A liar that claims a new disk costs no more than a server that is away. We took this out too.

| On a simulated clock, with all ten up | Without it | With it |
|---|---|---|
| Held records that are erased, after the hold's three disks were replaced | 4 of 4 | 0 of 4 |
| Servers that wait for an old cut and purge, which all had erased, once one disk is replaced | 0 | 1 |
| Servers that wait for that purge after all have restarted | 0 | 10 |
| The same, after a clearance and another restart | 0 | 10 |

- A purge stays in the cluster file, and a server forgets at each start that it may erase for it. So one new disk makes all ten wait again after every restart, for good.
- A cut with an early date counts as signed early, and a first disk counts as a new one. `TestAHeldLifeStaysListedHoweverOldItsCutIs` failed, since such a cut did not erase with all ten up.
- `TestTheRunbookForExpiry` failed: servers were still waiting after a round with all ten up, and a later `expire publish` exited with 0 instead of 3.
- `TestACutThatComesDuringCatchingUpEarnsARivalNoReceipt` failed too, but its scripted peers do not answer the new question. We stopped there, and did not run the simulator or the attack tests.

The marked test dated its cut today, which no authority would, so this attempt did not change its result. The numbers are from a copy whose cut is a retention old.

**What is left to try.** Servers could keep unerased epochs for a hold without serving them again, until the authority names the held lives. That would end the second cost of the first attempt, and is another design for holds.
For lost disks, a server that has been refilled could say so to its peers until it has had one clearance, and ask for that at the next expiry. That needs no dates, and the wait would end for good.
But it has to tell a replaced disk from a first one, and a purge soon after it would need a second visit to the authority. It would cover neither liars nor old images.

**Checked by** an independent tester, by reading. The pairs for liars, an older clearance and a restored authority are sound, given that room must be freed while three servers stay away.
The first row alone is no proof, so lost disks still have a fix left to try.

**A wrong proof.** We had first held that no fix is possible at all. An independent tester showed that this is so only if the authority's disk is put back too, and that we had overstated the cost of a clearance, which rides in the next week's files.
