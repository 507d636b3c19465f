# On a full disk, a count of refused entries can still be lost

Open.

**How it showed.** A run refused 1,011 entries on a full disk during an outage, and the power failed. The stream said 3. It said the same after a mere kill, if the disk had been too full to make the file of tallies.

**Cause.** [A tally](bug-refusals-without-room.md) is synced only every five seconds, and needs a slot that was written while there was room.

**What is left to try.** A sync before each refusal would mend the first case, but would let a flood of datagrams keep the disk busy. A start could refuse to run without a slot, but the host would then record nothing. Neither has been tried.

**Test.** `TestRefusalsOnAFullDiskAreAlwaysSealed` in `emitter` is expected to fail.
