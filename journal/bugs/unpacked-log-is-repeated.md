# An old log that was unpacked under a pattern was sealed again, with no finding

Fixed.

**How it showed.** `gzip` and then `gunzip` of a log that matches `*.log` gave 201 entries for 101 lines.

**Cause.** Only rotated files were tested for being unpacked. This one has a log's name, and such a log may go without a note.

**Fix.** A member's new file gets a `dropped` note if it is dated before its birth, or has the text of an older gzip file of its name. It is still read, since its text may be new.

To remember which names were read would spare some notes. But that has no bound, and a member retires ten minutes after its log has gone.

**Cost.** An old file that is copied in with its date, as by `rsync -t`, gets the note although nothing is repeated. A copy that keeps no date and has no gzip file beside it looks just like a new log.

**Test.** `TestLogsThatComeBackOrChangeUnseenAreNoted`, in the cases `gunzip` and `zcat`.

**Found by** an independent tester.
