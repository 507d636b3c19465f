# Many stolen hosts behind one relay can slow its other hosts

Open.

**Kind.** Writes can stop.

**Effect.** Many stolen hosts behind one relay can slow its other hosts.

**Breaks.** 14.

**Shown by.** `TestManyStreamsThatFloodLeaveTheirCarrierTheTimeOfTheOthers`, `TestSixteenStreamsThatWaitForTheDiskDoNotHoldUpAnothersCheckpoint`, `TestTwoStreamsThatFloodLeaveAnotherRoomForALargeBatch`.

**How it showed.** In three ways. With 600 streams that flood, the relay's other offers waited for a second at a server, and with 400 for a third of one. With 200 they did not wait. While sixteen streams waited for the disk, no other's checkpoint was looked at.
And two that flooded left no room in which another's large batch could wait, so that it was put off.

**Cause.** A relay's streams share its key's processor time, the sixteen places of its connection, and 4 MiB for large queues. Each is bounded for one stream, but not for many. Honest hosts hedge by their spare relay, but thieves can call every relay.

**What is left to try.** A stream could give up its place while it waits for the disk, and the room could be shared out by stream. Both bound what a server spends on one connection, so each needs another bound in its place. Neither has been tried.

**Test.** `TestManyStreamsThatFloodLeaveTheirCarrierTheTimeOfTheOthers` in `internal/budget`, and `TestSixteenStreamsThatWaitForTheDiskDoNotHoldUpAnothersCheckpoint` and `TestTwoStreamsThatFloodLeaveAnotherRoomForALargeBatch` in `internal/server`, are expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** Many stolen hosts behind one relay can slow its other hosts. Each may use a millisecond a second of the relay's hundred at a server, so over a hundred can make the relay
wait in the hosts' line: 600 did for a second. Sixteen that all wait for the disk at once delay the others' checkpoints, and two that flood leave no room there for another's large batches to wait, which are then put off.
The others hedge by their spare relay, but thieves can call every relay. [The journal](many-thieves-behind-a-relay.md) names the tests.
