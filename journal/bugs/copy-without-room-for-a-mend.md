# A server stays starting after a copy if it has no room for a mend

Fixed.

**How it showed.** A segment was copied over itself from a backup, on a disk that took writes but had no room for a second copy of it. The copy ended after three seconds. The server stayed `starting`, and took no writes.

**Cause.** [The wait for a copy](intact-while-a-log-is-set-aside.md) ended only when the file had been mended and removed, and a mend needs room for all of it.

**Fix.** When the copy of a segment in use ends or breaks off, the store forgets what it knew of the file, and lists it anew where it lies. That needs no room.

**Cost.** The segment is verified again.

**Test.** `TestACopyEndsWithoutRoomForAMend` in `internal/server/store`.

**Found by** an independent tester.
