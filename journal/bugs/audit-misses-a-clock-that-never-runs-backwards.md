# An audit did not list a wrong clock that never ran backwards

Fixed.

**Found by** an independent tester.

**How it showed.** A host logged with its clock three hours behind, which was then put right. A rebuild had a `clock` finding. An audit, with or without a period, said that no host needs a look.

**Cause.** An audit looked for a wrong clock only where that could move an edge of its period.

**Fix.** Every audit now reports an epoch that four servers had over two minutes before the time that it claims, and a jump in an epoch that has entries.
It also rebuilds the first and the last of each row of epochs that came late or lasted long, until it finds a wrong clock.
The first fix did that only for a period, so that an audit without one would open nothing. But a clock that stays behind and a backlog leave the same headers and dates, and the wider question then hid what the narrower one showed.

**Cost.** An audit opens a few more epochs of each host for each outage of over two minutes.

**Tests.** `TestAnAuditListsAWrongClockInsideItsPeriod` and `TestAnAuditWithoutAPeriodListsAClockThatStaysBehind`.
