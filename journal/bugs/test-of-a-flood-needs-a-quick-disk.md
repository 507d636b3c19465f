# A flood and a slow sync made the stream call an input unreadable

Fixed.

**How it showed.** Under the race detector, `TestAFloodOfOneInputBlindsNoOther` found a note that the input `file` had been unreadable for one second. It had only been slowed.

**Cause.** The spool keeps 256 KiB of room ahead on its disk, and a flood could take all of that during one sync. A note of any input, or the count of refusals, then had to wait. R25 demands that the next batch says so,
as an input that was unreadable. This was first taken for a fault of the test, which was given a spool with 32 MiB of room. But the note was false, and one input's flood could put it on another.

**Fix.** Entries leave an eighth of that room to notes and counts, unless the disk has no more to give. The test is again as it was, at the usual room. Its twin that tolerated such notes is gone, and so is the setting for a larger room.

**Cost.** A burst waits for the spool's writer 32 KiB sooner. That has not been measured. More than about a dozen batches of notes or counts during one sync still have to wait, and the stream then says so.

**Tests.** `TestAFloodDuringASlowSyncLeavesRoomForNotesAndCounts` fails without the fix. Also `TestAFloodOfOneInputBlindsNoOther` and `TestInputsThatAreOnlySlowedAreNotCalledUnreadable`.

**Found by** a run under the race detector, and a reviewer of the tests.
