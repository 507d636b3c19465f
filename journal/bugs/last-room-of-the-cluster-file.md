# The cluster file's last room can be used up

Open. Most of the room can now be had back, but the file still has an end.

**Kind.** Security.

**Effect.** After some 20,000 commands that revoke hosts, and over 2,000 more changes, the cluster file is full, and nothing can be re-keyed, held or revoked until the whole fleet is revoked. That gives back only the room of revoked hosts.

**Breaks.** 35, 36.

**Shown by.** `TestABreachCanBeAnsweredHoweverManyCameBefore`.

**How it showed.** Some 20,000 commands that each revoke a host filled the file up to its reserve. Some 2,000 further changes, and then some 250 answers to breaches, filled the rest. So did one long list of relays or
investigators. From then on the authority could sign no cluster file, so no server could be re-keyed and nobody could be revoked.

**Cause.** The file has at most 4 MiB, and only grew. It names every file that it replaces (R34), every key that a receipt may be under, and every order that an enrollment may count (R2).

**What was done.** Each host is listed once, and [two reserves](cluster-file-fills.md) keep lists and routine changes from taking the room of a breach. One change may take at most 1 KiB of the last reserve, and to add or drain relays may take none.

In a file of over 3.5 MiB, `revoke host '*'` takes the place of the earlier orders. It stops all that they stopped, and is written as often as it takes for each host's count of orders to rise, so the format and the servers' rules are as they were.
An order stays if the register [lacks a life that it names](fold-drops-an-order-for-a-skipped-life.md). So a file that revoked hosts have filled, as a fleet's would be, can be emptied even when it has no byte left.

**What that costs.** Every host needs a new life. A rebuild then knows only that the older lives were revoked by that version, so a window after one that had no sealed end and was revoked by its number may be `open` again, or `damaged` if a thief has signed on.
A join with a branch from before [leaves the replaced orders out](join-brings-folded-orders-back.md). After a restore from an older backup, only `recall` knows the old lives' numbers.

**What is open.** A full file refuses a re-keying until the fleet has been revoked, and nothing gives back the room of re-keyings, revoked keys and investigators, purges, or the 24 bytes of each change. Those last alone end a cluster after 170,000 changes.
A join of two branches that do not fit into one file is refused.

No rule within a file of bounded size can remove that. A legal hold may keep an epoch for ever, and its receipts need the keys of their time, so each re-keying adds a key that must stay. We considered, and did not build, two more cures.
To drop the names of old files would make each of them another branch, which strands a host that has one and voids the cuts that were signed under it. To lift the bound needs a signed length that is checked before a stranger's file is read,
and so another handshake and other memory limits for servers, relays and hosts.

**Tests.** `TestRevokingEveryHostMakesRoomInAFullFile`, `TestFoldingKeepsALifeRevokedThatCountsLostOrders` and `TestNoLongOrRoutineChangeTakesTheLastRoom` in `internal/authority`. `TestABreachCanBeAnsweredHoweverManyCameBefore` is expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** The cluster file grows by 24 bytes with each change, and by some 170 more with each `revoke host`, and each server sends all of it to each host. Each further name in a command takes 12 bytes and its length.
So there is room for two revocations of 40,000 hosts, or for 20,000 commands. After that a host can be revoked only by its key, or with all others as `'*'`. That leaves room for some 2,000 more changes.
The last 64 KiB are for some 250 changes of servers, holds, revoked relays and investigators, and `'*'`, of at most 1 KiB each. After those, only `'*'` can be signed, and only if it can take the place of earlier orders.
That makes room again, at the price of a new life for every host. [The room of all other changes never comes back](last-room-of-the-cluster-file.md), so in the end no breach can be answered. (`TestABreachCanBeAnsweredHoweverManyCameBefore`)
