# A purge frees nothing of a log that there is no room to rewrite

Fixed.

**How it showed.** Ten real servers each had a tmpfs of 96 MiB. A flood put 64 MiB into each one's log, which then had no room to be rewritten, and another file took the last byte.
A purge of nine tenths of the flood freed nothing in 65 s. Once that other file was removed, all ten recovered by themselves, with 92% free.

**Cause.** A purge punched holes only in segments. A log loses its purged records when it is rewritten, and that takes room for what stays.
On a disk of real size, most of a flood that fills it is in segments.

**Fix.** While the disk has less than its reserve, a purge punches holes in the logs too, with the same proof for each record.
We had thought that a start would have to tell those holes from damage. It need not: the records are marked first, so the log gets no index, and a scan finds what is whole.

**Cost.** A start before that log is rewritten warns that it is torn or damaged.

**Test.** `TestAPurgeFreesAFloodThatIsStillInALog` and `TestHolesInALogSpareTheRestAndAreNeverClaimed` in `internal/server/store`.

**Found by** [the independent check of the known losses](../checks-of-the-known-losses.md).
