# An audit that had to rebuild a host left its refusals out of the list

Fixed.

**Found by** a tester of the core, by reading. Another tester then showed it on separate programs, with an emitter whose clock was a day ahead for one run.

**How it shows.** After a future time, an audit has a rebuild judge the host's whole period. If that host had also refused entries, it was not listed for them. That breaks promise 27.

**Cause.** Headers show refusals as `source` findings, which are listed. A rebuild calls them `refused`, and the list did not know that kind.

**Fix.** It is listed too.

**Cost.** None.

**Test.** `TestAnAuditThatHasRebuiltAHostStillListsItsRefusals` in `internal/cli`.
