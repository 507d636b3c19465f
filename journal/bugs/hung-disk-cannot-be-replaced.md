# A hung disk cannot be replaced without a restart

Fixed.

**How it showed.** A frozen disk was unmounted lazily, and an empty one was mounted in its place. It stayed `hung`, and segments piled up in the data folder.

**Cause.** All calls failed at once while an earlier one hung, and those were counted for the path.

**Fix.** They are counted for the file system. While a disk hangs, the server asks in the background to which file system its path leads. Reading the table of mounts was proposed, but a path with a link in it cannot be found there without asking the disk.

**Cost.** If those questions hang too, each holds a thread, and doubles the pause before the next. A day takes 17 threads. A new disk is then noticed only after as long again as the old one has hung, at worst.

**Test.** `TestADiskThatIsMountedInThePlaceOfAHungOneIsUsed` in `internal/server/store/disk`.

**Found by** an independent tester.
