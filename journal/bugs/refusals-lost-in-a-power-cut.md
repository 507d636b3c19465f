# On a full disk, a count of refused entries can still be lost

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** On a full disk, a power cut can lose the last tenth of a second or so of a count of refused entries. A kill can lose all of it, if the spool never had room for its tallies.

**Shown by.** `TestRefusalsOnAFullDiskAreAlwaysSealed`.

A power cut could lose five seconds of the count. It can now lose 80 ms and the time of two syncs, about as on a disk with room.

**How it showed.** A run refused 1,011 entries on a full disk during an outage, and the power failed. The stream said 3. It said the same after a mere kill, if the disk had been too full to make the file of tallies.

**Cause.** [A tally](refusals-without-room.md) was synced only every five seconds, and needs a slot that was written while there was room.

**Fix.** A tally is synced as soon as it has changed, and then not again for the default linger.

**Cost.** While a host refuses entries and has no room for a batch, its spool syncs up to twelve times a second, as it does when it has room.

**What was tried for the rest.** A sync before each refusal mends the first case. But the host's lock is held meanwhile, so a flood of datagrams would keep the disk busy and every input waiting, and `TestRefusalsOnAFullDiskAreSyncedAsSoonAsABatchWouldBe` fails.
A start that refuses to run without a slot loses no count, but the emitter then does not start at all in the second case, and records nothing. Both were built and left out.

**Tests.** `TestRefusalsOnAFullDiskAreSyncedAsSoonAsABatchWouldBe` passes. `TestRefusalsOnAFullDiskAreAlwaysSealed` in `emitter` is expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** On a full disk, a power cut can lose the last tenth of a second or so of [a count of refused entries](refusals-lost-in-a-power-cut.md). All of it is only logged where the file system cannot overwrite in place, or if the spool never had room for its tallies. (`TestRefusalsOnAFullDiskAreAlwaysSealed`)
