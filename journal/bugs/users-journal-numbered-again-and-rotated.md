# A user's journal file with lower numbers went unread if it was of a later boot and was rotated unseen

Fixed.

**How it showed.** With systemd 257, a user's new file can have lower numbers than that user's last archive. If it was begun in a later boot and rotated before the emitter started, its records were not read.

**Cause.** Only the dates said which of two boots came first, and a clock that was set back would have had an old archive read again.

**Fix.** Either of two facts shows that the file's boot is new. The position lacks it, and still has the boot of a file with lower numbers. Or the system's files have it after the last boot that was read.

**Tests.** `TestAUsersRotatedFileWithLowerNumbersOfALaterBootIsRead` and `TestTheSystemsBootsSayWhetherAUsersFileWithLowerNumbersIsNew`, with files of their own making.

**Found by** the developer of [the fix for the other cases](users-journal-numbered-again.md).
