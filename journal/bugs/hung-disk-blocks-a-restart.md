# With one hung disk, a killed server cannot start again

Fixed.

**How it showed.** One of a server's two further disks was frozen, and the server was killed. Each new start said that the data folder was in use by another process.

**Cause.** A thread that waits for such a disk does not end. All threads shared one table of descriptors, so that one kept the folder's lock and the port.

**Fix.** Further disks are called on threads that have left the shared table, and keep only the standard descriptors and those of Go's poller. That takes Linux 5.9.
A helper process would do the same, but every byte would have to pass through a pipe. Calls on the data folder still hold the lock, as they must: a late write there could undo a new server's work.

**Cost.** A move to a disk opens its file anew for each MiB, and each call wakes another thread. The old process keeps its memory until the disk answers.

**Test.** `TestAThreadThatCallsADiskDoesNotHoldTheServersLock` in `internal/server/store/disk`. It was not tried under systemd, which may wait for the old process before it starts another.

**Found by** an independent tester.
