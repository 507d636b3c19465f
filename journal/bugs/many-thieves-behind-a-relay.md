# Many stolen hosts behind one relay can slow its other hosts

Fixed.

**How it showed.** In three ways. With 600 streams that flood, the relay's other offers waited for a second at a server, and with 400 for a third of one. With 200 they did not wait. While sixteen streams waited for the disk, no other's checkpoint was looked at.
And two that flooded left no room in which another's large batch could wait, so that it was put off.

**Cause.** A relay's streams share its key's processor time, the sixteen places of its connection, and 4 MiB for large queues. Each is bounded for one stream, but not for many. Honest hosts hedge by their spare relay, but thieves can call every relay.

**Fix.** A stream's own processor time shrinks with what its relay has left. It gives up its place while it waits for a commit. And the queue that has lately held most gives way to another. [The journal](../sharing.md) has the reasons.

**Test.** `TestManyStreamsThatFloodLeaveTheirCarrierTheTimeOfTheOthers` in `internal/budget`, and `TestSixteenStreamsThatWaitForTheDiskDoNotHoldUpAnothersCheckpoint` and `TestTwoStreamsThatFloodLeaveAnotherRoomForALargeBatch` in `internal/server`.

**Found by** someone whom this entry did not record when it was written.
