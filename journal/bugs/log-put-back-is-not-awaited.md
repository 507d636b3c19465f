# A log that was put back did not count at the first start

Fixed.

**Found by** an independent tester, who tried to break [the wait for kept files](restart-forgets-an-unread-copy.md).

**How it showed.** On all ten servers the copy of a log had broken off, and what there was had been rewritten. The whole logs were put back during a stop, on disks below the reserve. A rebuild said `intact` with 50 of 3,050 entries.

**Cause.** A start waited for a replaced segment that is younger than its replacement, but not for such a log. It reads logs at once, which hid that unless there was no room to take them back.

**Fix.** Logs and segments now go through the same check. The tester's script gives `incomplete`, and all 3,050 entries once there is room.

**Test.** `TestALogThatIsPutBackCountsWhileThereIsNoRoomToTakeItBack`.
