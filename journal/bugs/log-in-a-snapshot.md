# After a rollback to a snapshot, a log was no longer read

Fixed.

**How it showed.** A Btrfs snapshot took the place of a log's folder. No further line was read, with no finding, and the emitter was ready.

**Found by** an independent tester.

**Cause.** An open file was compared with a name by inode and birth time, which a snapshot keeps.

**Fix.** While a file is open, its device and inode identify it. The snapshot is read from its start, with a `lost` note.

**Cost.** A position has no device, so the next start gives the earlier file up, with a note.

**Test.** `TestALogIsFollowedIntoASnapshot`.
