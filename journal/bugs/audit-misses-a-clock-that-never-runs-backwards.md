# An audit did not list a wrong clock that never ran backwards

Fixed.

**Found by** an independent tester.

**How it showed.** A host logged with its clock three hours behind, which was then put right. A rebuild had a `clock` finding. An audit, with or without a period, said that no host needs a look.

**Cause.** An audit looked for a wrong clock only where that could move an edge of its period.

**Fix.** Every audit now reports an epoch that four servers had over two minutes before the time that it claims, and a jump in an epoch that has entries.
An audit of a period also rebuilds the first and the last of each row of epochs that came late or lasted long, until it finds a wrong clock.
One without a period opens nothing, and says in its caveat that it cannot tell a clock that stays behind from a backlog: both leave the same headers and dates.

**Cost.** An audit of a period opens a few more epochs of each host for each outage of over two minutes.

**Test.** `TestAnAuditListsAWrongClockInsideItsPeriod`.
