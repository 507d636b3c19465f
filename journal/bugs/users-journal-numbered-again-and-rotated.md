# A user's journal file with lower numbers goes unread if it is of a later boot and was rotated unseen

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** With systemd 257, a user's new file can have lower numbers than that user's last archive. If it is begun in a later boot and rotated before the emitter starts, its records are not read. There is a `dropped` finding once a later record skips their numbers.

**Shown by.** `TestAUsersRotatedFileWithLowerNumbersOfALaterBootIsRead`, with files of its own making.

**Cause.** Only the dates say which of two boots came first, and a clock that was set back would have an old archive read again. The order of the boots in the system's file could decide it. That has not been tried.

**Found by** the developer of [the fix for the other cases](users-journal-numbered-again.md).
