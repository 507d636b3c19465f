# A server does not start on a file system that has turned read-only

Open.

**How it showed.** The start fails with the file system's error, so the server serves nothing of what it holds. Nothing is lost.

**Cause.** A start syncs every log, and writes the last one again, before it shows anything. A file system turns read-only after a failed write, which is just when what can be read may not be on the disk.

**What was tried.** No fix was built. It would take a mode that serves readers and gives no receipts, not even for repeats. Copy the folder to a sound disk, as in the runbook for disks.

**Cost.** None.

**Test.** `TestAStoreOnAReadOnlyFileSystemStartsAndServes` in `internal/server/store`, expected to fail.
