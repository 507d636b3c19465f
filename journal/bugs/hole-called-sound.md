# A report with a hole called the record sound

Fixed.

**How it showed.** With 500 entries missing that nothing showed to have been saved, the page said "The record is sound" and counted no entry as not proven.
A fleet's page gave the host no section, and no last line mentioned the hole.

**Cause.** Such a hole is a finding of the kind `open-end`, like the end of any running host, and all that sums up went by the kind.

**Fix.** A hole is a reservation of its own. It has its own headline, a section in the fleet's page and a clause in both last lines, and its
entries count as not proven. Holes have a bound of their own in a report, so that 50,000 crashes cannot push one out.

**Cost.** None.

**Tests.** `TestAHoleIsNotPassedOffAsARunningHost`, `TestAHoleThatMayBeOnItsWayIsNotCalledSound`, `TestCrashesCannotPushAHoleOutOfAReport` and `TestARoundNamesTheHostsThatHaveAHole`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
