# `status` said that saved entries were at risk, and exited with 0

Fixed.

**How it showed.** With four servers refilling, writes went on, the table said "SAVED ENTRIES ARE AT RISK", and a script saw success.

**Cause.** The exit code looked only at the margin for writes.

**Fix.** It is 3 whenever the table says that. With `--json` and without `--wait` the exit code is as before: programs poll that form
while servers catch up, and read `margin.saved` from it.

**Cost.** None.

**Test.** `TestStatusFailsWhenItSaysThatSavedEntriesAreAtRisk`.

**Found by** someone whom this entry did not record when it was written.
