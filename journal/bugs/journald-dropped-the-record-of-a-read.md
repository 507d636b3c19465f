# journald dropped the record of a read, and the watcher's lines

Fixed.

**Found by** an independent tester.

**How it showed.** Under the shipped units, a server gave a key share with no line in its journal, against promise 34. A watcher of 40,000 hosts lost 2,502 of its first lines.

**Cause.** The units had `LogRateLimitIntervalSec=0`. That lifts the limit in `journald.conf`, but in a unit it means that nothing is set.

**Fix.** Both have `1us`. The other units write no record to the journal, and keep the limit.

**Cost.** None.

**Test.** `TestJournaldDropsNothingOfAServerOrAWatcher`, under a real systemd.

**Wrong guesses.** [The earlier fix](buried-record-of-a-read.md) trusted the manual page, and was not tried with a real journald.
