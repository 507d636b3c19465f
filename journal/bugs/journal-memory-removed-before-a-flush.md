# Journal records that leave the memory unseen can go without a finding

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** While the emitter is down, journald may keep records in a series in memory that the emitter has never seen. If a boot takes them, or with systemd 256 and later if they are removed before the flush, no `source` finding says so.

**Shown by.** No test yet.

**Found by** a reading of the journal's reader. It was not reproduced.

**Cause.** Only a later record's number shows such a loss. A boot forgets the numbers that were given out in memory, and newer versions number flushed copies from the disk's last number, so nothing skips.

**What to try.** [A boot that leaves no record at all](boot-without-a-record.md) is a limit. For the rest, no two histories with the same files have been shown. Copies that lack journald's own first record may show a removal,
and a boot whose last records on the disk say that journald gives up the disk may show a stay in memory. Neither was tried, and both need recordings of a real journald.
