# On overlayfs, every line was sealed twice

Fixed.

**How it showed.** A log of the lower layer gave 60 entries for 30 lines.

**Found by** an independent tester.

**Cause.** The first write copies the file up, which changes its birth time. The follower opened it as a new file, and read both.

**Fix.** While a file is open, its device and inode identify it, and its position takes its present birth time.

**Test.** `TestALogOfAnOverlaysLowerLayerIsReadOnce`.
