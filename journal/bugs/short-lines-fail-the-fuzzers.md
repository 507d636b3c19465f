# Very short lines failed the fuzzers of the framings

Fixed.

**Found by** `FuzzLines`, after 81,000 inputs.

**How it showed.** 1,024 empty lines allocated 78 KB, which is over the fuzzers' limit. Seeds of the same kind then failed `FuzzSyslog` and `FuzzRELP` too. Nothing was lost, and all of it was garbage.

**Cause.** Most was the tests' own list, with a string for each line. The rest was the product's: a syslog connection made a new timer for each message that came in more than one read.

**Fix.** The fuzzers collect the entries in one slice of bytes. Their limits and comparisons are the same. A connection has one timer, which it sets again.

**Cost.** None.

**Test.** The new seeds of `FuzzLines`, `FuzzSyslog` and `FuzzRELP` in `internal/host/input`. Two of `FuzzSyslog` fail without the change to the timer. `TestEachUnfinishedSyslogMessageHoldsTheInputBack` shows that the one timer serves every message.
