# A restart of journald hid that a boot's first records were gone

Fixed.

**Found by** an independent tester's random schedules, with systemd 257.

**How it showed.** The emitter was down. A boot's first file in memory was rotated and vacuumed, and journald was killed, started again and flushed. Five records were lost with no finding.

**Cause.** A boot counted as whole if no client's record came before journald's start, and the second start passed for the first.

**A wrong guess.** The case was taken for [a removal that leaves no trace](removal-from-memory-within-a-boot.md). But the first journald had written a record of its own after the rotation, and that was on the disk.

**Fix.** If a record of another journald's process comes before the start, a `lost` note is sealed.

**Test.** `TestABootThatLacksEitherEndOnTheDiskIsNoted`, in the case "only a later start is left".
