# Servers forgot what damaged blocks had

Fixed.

**How it showed.** If seven or more servers had the same blocks of an object wrong, as after copies that set the length first and were cut off, they forgot those entries. `status --wait` then succeeded without them. That breaks promises 39 and 90.

**Found by** an independent tester, by reading, beside [the same bug for short objects](short-objects-are-forgotten.md).

**Cause.** Only what lay beyond an object's end was awaited. A damaged block passed for rot, and the mend dropped its index. The server then also voted at that position like one that has lost its data folder.

**Fix.** A damaged block of an object is awaited, and no rewrite drops its index. It is read again whenever the object changes, and every five minutes. `TestWhatTheDamagedBlocksOfAnObjectHadIsAwaited` and `TestARewriteThatIsFirstToFindDamageInAnObjectKeepsItsIndexes` show that.

The holes of a purge or a cut are the same zeros, and all ten servers would await those once a hold has suspended the order. The store knows which epochs may have a hole that is not marked yet. So it decides as it marks a block, and gives an awaited one a second mark (`TestTheHolesOfASuspendedOrderAreNotAwaited`).

A block that has become sound loses its marks. That alone would miss a sound copy on another disk, and an earlier version in a bucket, which used to be read as strays after the mend. So blocks are taken back from those. A first attempt took them back from the object itself too, and the mend then stored them a second time.

**Second fix.** The first one guessed too widely where a hole could be: anywhere below a suspended cut, and, once a disk had come back, anywhere in a life with a purge order.
Now a hole can only be in an epoch that an order was allowed to erase, which the store keeps in `unerased` and `erased`. Once that order is suspended, those epochs are read, and their holes are mended. It then notes that none is left.
(`TestDamageBelowASuspendedCutIsAwaited` and `TestDamageThatNoOrderCanHaveMadeIsAwaited`.) A first attempt kept that note by making the cut wait to erase again, which would have needed a new clearance after each release.

Until that note, damage to such an epoch still passes for a hole. The store was free to erase those very blocks, and a hold brings back nothing that was erased.
Damage to a segment in the data folder is not awaited either: it counts as a loss of that folder.

**Cost.** Rot in an object keeps its server out of the margin until it is repaired, and expiry in that object waits as long.
