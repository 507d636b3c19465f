# A relay's backlog took the last byte of a small disk

Fixed.

**Found by** an independent tester.

**How it showed.** With three servers away, a disk of 64 MiB had no byte free, although the help says that a tenth is left.

**Cause.** The relay looked at the disk only before each new file, and a file grows to 64 MiB.

**Fix.** It looks before each block, and leaves room for the largest. A file takes at most an eighth of the disk, so dropping one leaves most of the backlog. The same disk now keeps 10 MiB free.

The first version kept nothing on a file system that gives no size, as an independent tester found. There only the limit counts.

**Cost.** Two system calls for each block of about 256 KiB.

**Test.** `TestAFileThatGrowsDoesNotFillASmallDisk` and `TestABacklogIsKeptOnAFileSystemThatGivesNoSize` in `internal/relay/backlog`.
