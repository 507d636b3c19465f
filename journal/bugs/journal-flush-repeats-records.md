# A flush of the journal repeats records

Fixed.

**How it showed.** journald moved its records from memory to a folder that the emitter was following. The last ones that had come in together were in the stream twice.

**Cause.** They have the same time, so `journalctl` orders them and their copies by their hashes. The emitter counted copies only at the start of a `journalctl`.

**Fix.** When the next record after one in memory is in another series of that boot, the emitter waits for the move to end, and starts `journalctl` again.

**Cost.** A move that is slow or fails has [a fix of its own](slow-flush-repeats-records.md). Records that are moved before they are read can get a false `dropped` note, if users' files on the disk took numbers earlier in that boot.

**Test.** `TestInputsWithARealJournald`, in the case `flushed-again`.

**Found by** someone whom this entry did not record when it was written.
