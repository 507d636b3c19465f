# Freeing a full disk takes no room, and damage to what is saved ends no life

**Part.** Saving.

**Status.** Stands.

## Full disks

A spool may remove a file only after it has written its state, and the receipts that the file waits for. A server may remove a segment only after it has written
its indexes. On a full disk neither could go on. Zeros and `fallocate` hold no room on ZFS, so the spool's usual way did not help there.

`durable.Ballast` is a file of random bytes, which is cut shorter for a write that finds the disk full. The options for the spool were these, and only the last was built:

- **A ballast of a fixed size.** Entries that were accepted are chained ahead of the receipts and would use it up first, on any busy host.
- **A ballast as large as all promises, everywhere.** That doubles the room, and writes megabytes on the writer's goroutine, on file systems that have no need of it.
- **The same, only where the file system copies on write.** The room that may be promised is then the smaller of the zeros and the ballast, so the rule that
  nothing is sealed without its room holds as elsewhere.

It gives up only as much as a write needs. To give up all would let another program take the rest. It was tried only on a made-up disk, which now counts the ballast and what is cut off a file.
A snapshot that holds the ballast's blocks defeats it. The key file is not in the spool's folder, and its overwriting can still find such a disk full, so the emitter [waits for room](bugs/full-disk-under-the-keys.md).

A store with a bucket holds a sixteenth of its largest segment, and releases it after the upload, just before the indexes are written. A move cannot simply be repeated
when it finds the disk full, since it may have got past its rename. The [catalogue of a start that is killed](bugs/killed-starts.md) got no ballast. It would need over 64 MiB
on every server, and would compete for that with the cuts, without which nothing expires.

## Bad bits

One bad bit anywhere in the spool's log made the emitter exit at each start, until the authority had enrolled a new life. But nearly all of a log is records that were saved long ago.

A start now passes over bytes that are no frames. The check that each unsaved record follows the one before was already there, and shows whether anything that matters was among them.
Only a stream that has no record behind the damage is in doubt, unless it had stopped cleanly. `TestABadBitInASavedRecordDoesNotEndAHostsLife` damages each frame in turn.

At first only the hosts of the present run were checked. A review found that a run without the host in doubt then removed the damaged file. That host's next start saw nothing wrong, had lost
its last batch in silence, and would have used its numbers again. All streams are now checked, but for lives that a given host has replaced. `TestARunWithoutAHostDoesNotHideDamageToItsLastBatch` shows it.

Damage to the state, or to a record that was saved in the last five seconds before a kill, still ends the life. CRC-32C could mend any single bit there. We did not build that:
disks lose sectors more often than bits, and a torn frame of 1 MiB would pass for one with a bad bit once in 500 times.
