# One large record from any user stops `--journal`

Fixed.

**How it showed.** After a record with a binary field of 16 MiB, a host that was short of memory read nothing more from its journal. There were `unreadable` notes.

**Cause.** `journalctl` needs forty times that size to print it as JSON. It failed, and was started again at the same cursor.

**Fix.** The emitter reads the export format, and makes the same JSON itself. A record that is too large is refused, and the position moves past it. `journalctl` may have 256 MiB, so that it fails before the kernel has to kill anything. If it fails, and fails again when it is asked for the next record alone, that record is refused too, and the next run begins after it.

**Cost.** An entry's members now come in the journal's order, where `journalctl` shuffled them.

**Test.** `TestALargeJournalRecordDoesNotKeepLaterOnesFromBeingRead`, and the cases `huge` and `json` of `TestInputsWithARealJournald`.

**Found by** someone whom this entry did not record when it was written.
