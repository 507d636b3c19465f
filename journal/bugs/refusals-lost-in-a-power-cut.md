# On a full disk, a count of refused entries can still be lost

Limit.

A datagram that is refused just before the power fails leaves the same disk as one that never came. A sync before each refusal would not change that, since the datagram is lost in the kernel's queue instead. The stream is `open` there, and its count is the least that was refused. `TestRefusalsOnAFullDiskAreSealedOrTheStreamIsOpen` checks that. The other half is fixed: a new spool without room for its tally does not start (`TestANewSpoolWithoutRoomForItsTallyDoesNotStart`). One that has a log does, since it may free room by saving that. It lacks a slot only if a new life begins in it on a full disk, and a stop then logs the count.

What follows is the account from before that.

A power cut could lose five seconds of the count. It can now lose 80 ms and the time of two syncs, about as on a disk with room.

**How it showed.** A run refused 1,011 entries on a full disk during an outage, and the power failed. The stream said 3. It said the same after a mere kill, if the disk had been too full to make the file of tallies.

**Cause.** [A tally](refusals-without-room.md) was synced only every five seconds, and needs a slot that was written while there was room.

**Fix.** A tally is synced as soon as it has changed, and then not again for the default linger.

**Cost.** While a host refuses entries and has no room for a batch, its spool syncs up to twelve times a second, as it does when it has room.

**What was tried for the rest.** A sync before each refusal mends the first case. But the host's lock is held meanwhile, so a flood of datagrams would keep the disk busy and every input waiting, and `TestRefusalsOnAFullDiskAreSyncedAsSoonAsABatchWouldBe` fails.
A start that refuses to run without a slot loses no count, but the emitter then does not start at all in the second case, and records nothing. Both were built and left out.

**Tests.** `TestRefusalsOnAFullDiskAreSyncedAsSoonAsABatchWouldBe` passes. `TestRefusalsOnAFullDiskAreAlwaysSealed` in `emitter` is expected to fail.

**Found by** someone whom this entry did not record when it was written.
