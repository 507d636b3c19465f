# `--source` missed the lines of a log with a long path

Fixed.

**Found by** an independent tester.

**How it showed.** A log's path had over 241 bytes, and the log was rotated twice during a stop. A search for a line of the middle file, with that path as `--source`, had no hit and exited with 0.

**Cause.** Such a file names its log only in its sender, and the emitter takes the middle out of a sender of over 255 bytes. A source of over 1,024 bytes is shortened likewise.

**Fix.** An entry whose source or whose `beside` sender may have been shortened is searched under every `--source`, in `tail` and with an index too.

**Cost.** Such entries can be needless hits under another `--source`.

**Tests.** `TestAShortenedSourceOrSenderMayBeOfAnyLog`.
