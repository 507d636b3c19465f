# An audit calls a loss an open end because it skims the epoch that proves it

Fixed.

**How it showed.** The servers had lost a saved batch, and only the headers of the next epoch said that it was saved. A rebuild reported a gap, and an audit said that the entries might still be on their way.

**Cause.** An audit reads only the checkpoint of an ordinary epoch.

**Fix.** After a hole, it reads the headers of each epoch until one of them shows that all before it was saved.

**Cost.** As a rule, the headers of one more epoch for each hole.

**Test.** `TestAnAuditReadsTheHeadersThatDecideAHole` in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
