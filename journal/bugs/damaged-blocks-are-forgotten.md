# Servers forget what the damaged blocks of an object had

Open.

**Kind.** Saved entries can be lost.

**Effect.** If seven or more servers have wrong bytes in objects of the right length, as after copies that set the length first and were cut off, they forget what those blocks had. If all ten lack a host's last entries in that way, `status --wait` succeeds and a rebuild says `open`. Compare a copy with its source before you erase that.

**Breaks.** 39, 90.

**Shown by.** `TestWhatTheDamagedBlocksOfAnObjectHadIsAwaited`.

**Found by** an independent tester, by reading, beside [the same bug for short objects](short-objects-are-forgotten.md).

**Evidence.** That test shows it on one store. It was not tried on the programs.

**Cause.** Only what lies beyond an object's end is awaited. A damaged block passes for rot, and the mend drops its index. The server then also votes at that position like one that has lost its data folder.

**What is left to try.** Await damaged blocks too, and read them again when the object changes. That was designed and not built, since the holes of a purge or a cut are the same zeros. Once a legal hold has suspended the order, all ten servers would await those, and none of their statements about the held host would count. So the store must first record which holes it has made itself.
