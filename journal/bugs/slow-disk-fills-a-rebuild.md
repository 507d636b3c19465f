# A rebuild of many hosts could pass 1 GiB

Fixed.

**How it showed.** With 200 running hosts on a crowded machine, the lab's `rebuild` probe held 1,774 MB once, and 1,594 MB once. That was 2 of 18 probes. The answers were not affected.

**Cause.** Each host's writer kept up to three blocks of entries with their JSON, which no share of the memory covers. They pile up only while the disk is slow.
With a stalled disk, the writers of 200 hosts of that size held 1,075 MiB. The two probes were not profiled and could not be repeated at will, so it is inferred, and not shown, that this was their only cause.

**Fix.** The writers of a round share 32 buffers for formatted blocks, and wait for one before they hand a block on. In the same case they now hold 147 MiB, most of it in the one block that each is filling.

**Cost.** At most 32 blocks are formatted or written at a time. The effect on speed has not been measured.

**Test.** `TestManyWritersHoldLittleWhileTheDiskIsStalled` in `internal/investigate/export`.

**Found by** someone whom this entry did not record when it was written.
