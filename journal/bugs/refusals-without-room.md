# A run on a disk without a free byte could lose its count of refused entries

Fixed.

**How it showed.** A run refused entries because its disk was full during an outage. If it was killed, no later run sealed their count. The same went for a start that was put off and stopped, after some fifty like it.

**Cause.** The count was in memory until a batch had room. Only the stop of a start that was put off [left it in the spool's state](refusals-of-a-put-off-start.md), and each writing of that took some of the room that is set aside.

**Fix.** Each stream has a tally, in a slot that is written at its first start and overwritten in place. A refusal that may find no room for a batch is added to it before the caller hears of the refusal. The batch that seals it records how much of the tally is sealed, and a start seals the difference. The count in the state is gone, with its rule for sharing the state's room.

**Cost.** The spool has a new file, with 32 bytes for each stream, and a batch is promised 32 bytes more. Each such refusal is a write to the page cache. The file was synced every five seconds, so [a power cut could lose the count of that time](refusals-lost-in-a-power-cut.md). Where nothing can be overwritten on a full disk, [as on ZFS](spool-cannot-free-itself.md), or the disk was already full at the stream's first start with this file, the count is still only logged at a stop.

**Test.** `TestNoRunThatWasPutOffLosesItsRefusals` and `TestTheRefusalsOfAKilledRunOnAFullDiskAreSealedOnce`.

**Found by** someone whom this entry did not record when it was written.
