# A restart with an old clock and no network hides a stop from the windows inside it

Fixed.

**Found by** a tester who attacked the fix for [stops that end at a future time](crash-ends-at-a-future-time.md). It is older than that fix.

**How it showed.** An emitter is stopped for 95 s. It comes back with its clock an hour behind, while it cannot save. The clock is put right before the servers answer, and that epoch gets no entry.
A rebuild and an audit of a window from 78 to 88 s into the stop were `intact`, with no entry and no finding. That was so in both of two runs of separate programs, whose emitter was built with a clock that can be set.
With a right clock they were `open`. A window that begins before the stop, or within 70 s of it, was `open` too. An intruder needs no key for this, and a machine that boots without a clock of its own can do it by accident.

**Cause.** The stop was taken to end at the time that the next checkpoint claims. Only receipts that are sealed while the clock is still behind refuted that (R25).
The rest is an epoch without entries that seems to last an hour, and whose receipts come at its end, which is what an idle host seals in an outage.

**Fix.** A start is now dated by the first checked receipts of its checkpoint or of a later one, in both verifiers (R25). If those come over ten seconds after the time that it claims, or never, a window that ends before them is `open`.
A window that begins before them has the finding `stopped`. The rule asks nothing of what the clock did in between, so it does not help to claim the time of the stop, or to move the clock in small steps.
It replaces the rule about the first receipts that a batch carries after a stop.

**Cost.** An honest emitter that is started in an outage, or wakes from a freeze in one, looks the same. A window that ends between that start and the end of the outage is `open` for good, with all its entries.
So is one that ends just after a restart of a host whose clock is over ten seconds behind. A rebuild of a period checks seven more signatures for each start that it reads.

**Limits.** A life's first start is allowed two minutes, as any steadily wrong clock is. A host's very first start was believed until 0290ab33, so a window before the host ever recorded could be `intact`.
A first try of the rule on that start had made the first hour of `swlab history` `open`, whose host is hours behind the servers.
A stop between two lives [needed a fix of its own](old-clock-hides-a-stop-between-lives.md).

**Tests.** `TestAStopIsNotHiddenByARestartWithAnOldClockAndNoNetwork`, `TestARestartIsDatedByTheFirstReceiptsAfterIt`, `TestANewLifeWithAnOldClockHidesNoStop` and a case of `TestAnAuditIsNotIntactWhereARebuildIsOpen`, all in `rebuild`.
They use scripted hosts. A tester repeated the case on separate programs: the window in the stop that had been `intact` is `open`, for a rebuild and for an audit.
