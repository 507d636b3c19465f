# Servers forget what damaged blocks had, if a cut or a purge could explain them

Open.

**Kind.** Saved entries can be lost.

**Effect.** If seven or more servers have the same blocks of an object wrong, as after copies that set the length first and were cut off, they forget those that lie below a suspended cut. They may also forget those of a life that has a purge order. `status --wait` can then succeed without those entries. Compare a copy with its source before you erase that.

**Breaks.** 39, 90.

**Shown by.** `TestDamageBelowASuspendedCutIsAwaited`.

**Found by** an independent tester, by reading, beside [the same bug for short objects](short-objects-are-forgotten.md).

**Evidence.** That test shows what is left on one store.

**Cause.** Only what lay beyond an object's end was awaited. A damaged block passed for rot, and the mend dropped its index. The server then also voted at that position like one that has lost its data folder.

**What is fixed.** Any other damaged block of an object is awaited, and no rewrite drops its index. It is read again whenever the object changes, and every five minutes. `TestWhatTheDamagedBlocksOfAnObjectHadIsAwaited` and `TestARewriteThatIsFirstToFindDamageInAnObjectKeepsItsIndexes` show that.

The holes of a purge or a cut are the same zeros, and all ten servers would await those once a hold has suspended the order. The store knows which epochs may have a hole that is not marked yet. So it decides as it marks a block, and gives an awaited one a second mark (`TestTheHolesOfASuspendedOrderAreNotAwaited`).

A block that has become sound loses its marks. That alone would miss a sound copy on another disk, and an earlier version in a bucket, which used to be read as strays after the mend. So blocks are taken back from those. A first attempt took them back from the object itself too, and the mend then stored them a second time.

**Cost.** Rot in an object keeps its server out of the margin until it is repaired, and expiry in that object waits as long.

**What is left to try.** Record each hole's place before it is punched, somewhere that outlasts the data folder. Damage to a segment in the data folder is not awaited either: it counts as a loss of that folder.
