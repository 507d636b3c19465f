# An audit did not list a wrong clock that never ran backwards

Open. The case that showed it is fixed, and so is every audit of a period.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** An audit without `--since` or `--until` does not list a clock that is behind, unless that jumps in an epoch with entries. Give a period.

**Breaks.** 27.

**Shown by.** `TestAnAuditWithoutAPeriodListsAClockThatStaysBehind`.

**Found by** an independent tester.

**How it showed.** A host logged with its clock three hours behind, which was then put right. A rebuild had a `clock` finding. An audit, with or without a period, said that no host needs a look.

**Cause.** An audit looked for a wrong clock only where that could move an edge of its period.

**Fix.** Every audit now reports an epoch that four servers had over two minutes before the time that it claims, and a jump in an epoch that has entries.
An audit of a period also rebuilds the first and the last of each row of epochs that came late or lasted long, until it finds a wrong clock.
One without a period opens nothing, and says in its caveat that it cannot tell a clock that stays behind from a backlog: both leave the same headers and dates.

**Cost.** An audit of a period opens a few more epochs of each host for each outage of over two minutes.

**What is left to try.** A host that is an hour behind, and one whose epochs each arrive an hour late, leave the same headers and dates. Such an audit would have to open an epoch, which it promises not to do.

**Test.** `TestAnAuditListsAWrongClockInsideItsPeriod`.
