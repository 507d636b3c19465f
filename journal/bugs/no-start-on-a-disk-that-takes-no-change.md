# An emitter does not start while its disk refuses even to overwrite

Open.

**Kind.** Writes can stop.

**Effect.** While a full ZFS or Btrfs, or a full quota there, refuses to overwrite the key file or the spool, `emit` exits with 1 at its start. It accepts nothing, and starts once there is room.

**What to do.** Free some room, or give the spool a reservation.

**Breaks.** 44.

**Shown by.** `TestAnEmitterStartsOnADiskThatTakesNoChangeAtAll`.

**Cause.** A start writes the spool's last group again, and finishes any erasure of a key, before it sends anything (R6). `Open` waits for neither, since no signal can end it.

**What a fix needs.** Both writes would have to be owed, as they are in [a running emitter](full-disk-under-the-keys.md), with sending held back until they are done. That has not been tried.
The packaged unit starts the emitter again every two seconds.

**Found by** an independent tester.
