# A log that was empty or missing at a stop could lose lines with no finding

Fixed.

**How it showed.** While the emitter was down, an empty log got lines and was emptied, or was rotated with `copytruncate` and `compress`. A log that had been missing since the first start was begun and rotated. With the real rsyslog and logrotate, eight lines also came between the copying of an empty log and its truncation. In each case its lines were not in the stream, and there was no `source` finding.

**Cause.** Any text fits a position at the start of a file. A follower that had never seen its log kept no position, so each start was a first one, and passed over the rotated files.

**Fix.** A start seals a note if a log that is still empty has a new time, or if nothing had been read and there is a newer compressed file. A first start that finds no log spools a position without a file. An empty copy is sealed as `cut` once it has stood for a second.

**Cost.** An empty log that is touched while the emitter is down has a `cut` finding, as any other has. So has one that logrotate copies, which `notifempty` avoids.

**Test.** `TestALogWithNothingReadLosesNoLineUnseen`.

**Found by** someone whom this entry did not record when it was written.
