# With systemd 257, a user's new journal file could go unread

Fixed.

**Found by** a review of the reader, and then shown with the real journald.

**How it showed.** A user filled more than one file while the system logged nothing. journald gave up the disk, flushed and rotated. The user's next five records were never read, and there was a `dropped` finding.

**Cause.** A flush takes journald's count back to the last number of the system's file. The user's new file then began with a lower number than an archive of the same series, sorted before it, and passed for read.

**Fix.** A user's unread file that was begun after the one with the highest numbers is read as a series of its own, like [a file that comes late](journal-archives-come-late.md). Within a boot the monotonic times show that.
Across boots, it must be the file that journald still writes to. One that is rotated before the emitter sees it is [a bug of its own](users-journal-numbered-again-and-rotated.md).

We did not sort the files by their dates instead. A clock can be set back, and another order would change what stored positions mean.

**Test.** `TestAUsersNewFileWithLowerNumbersIsRead`.
