# A purge withholds the unmarked epoch before it

Limit. If the last epoch that a purge has left is from before the switch to agreement, its entries come only with `--apart`, even if no thief touched them. Only the purged epochs could tell.

It is fixed for new orders: `purge` [keeps one more epoch](../only-with-agreement.md#purges) of a life that may have unmarked ones, so all before the epoch that was named stay valid.

**Tests.** `TestAPurgeOfAnOldLifeLeavesAllBeforeItValid`, `TestAPurgeWithholdsOnlyTheUnmarkedEpochBeforeIt`, and `TestTheTwinOfAnEpochBeforeAPurge` for both histories.

**Found by** two independent testers, who checked the change to the upgrade's test. That now expects the entries of e74b3cf8's purged host apart.

**Cause.** It is the price of [keeping a thief's batch from being valid](purge-makes-a-thiefs-batch-valid.md). The same batches are left whether the purge took a flood, or the checkpoint that spoke against a thief.
The fix stays, since a false entry that is proven is worse than a true one that is not.

**The two histories.** In both, the order purges from epoch 2 on, and all honest servers have carried it out. Each holds entries 1 to 9 of epoch 1, with a close.

1. The host sealed all nine, and began epoch 2 at entry 10.
2. The host was copied and crashed after entry 6, and saved epoch 2 from entry 7 on. The thief sealed 7 to 9 and the close. He gave them to one honest server and three liars, and repair spread them.

Only the checkpoints of epoch 2 told these apart, and they are gone. So nothing can mend an order that has been carried out. `TestTheTwinOfAnEpochBeforeAPurge` plays both.

**What was tried for new orders.** In a prototype, the order had the first number of a checkpoint that it drops, and only batches beyond that number were withheld. The honest host then had all its entries valid.
It was played over 188 random purges of hosts with two copies.

| The order names | Purges after which a thief's entry was valid |
|---|---|
| The checkpoint of that epoch which starts highest | 7 |
| The one which starts lowest | 0 |

So it is not enough to name the first checkpoint of the flood. That is the thief's, and vouches for his own batch. Nor will the number do that `usage` shows, which is the fourth highest.
It would have to be the lowest that seven ready servers hold, after the revocation has reached them.

It was left out for three reasons. The authority is offline and cannot check that number, and one that is too high proves a thief's entries for good.
Every earlier release would refuse the cluster file. And it gains nothing over purging from one epoch later, which keeps the same entries valid at the price of one epoch's room.
`purge` now does that by itself.

**An independent tester checked the argument,** by reading. It is sound only for orders that have been carried out. New orders could be fixed.
