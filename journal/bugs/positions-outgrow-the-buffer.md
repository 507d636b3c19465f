# Empty rotations in an outage made the spool outgrow its buffer

Fixed.

**How it showed.** A log was rotated twelve times a second during an outage. Three seconds after a buffer of 32 KiB was full, 76 KiB were unsaved, and that grew on.

**Cause.** Each new file needs a position, and a position without an entry was given a batch even if the buffer was full.

**Fix.** A follower spools no position into a full buffer, except at a stop. It goes on opening files, and reads no line until their positions are spooled.

**Cost.** Such a time is sealed as `unreadable` after one second, and not after ten.

**Test.** `TestEmptyRotationsInAnOutageDoNotOutgrowTheBuffer`.

**Found by** someone whom this entry did not record when it was written.
