# An audit called a period intact although the clock had jumped over its end

Fixed.

**Found by** the tester who checked the promises.

**How it showed.** An emitter was frozen for 30 s, and its clock was put an hour ahead meanwhile. For a period that ended in the freeze, `audit --until` said `intact` and named no host. A rebuild said `open`.

**Cause.** The headers showed the jump, but only receipts tell a jump from an outage. An audit has none, and dropped the doubt.

**Fix.** As for [a delay at the end](audit-misses-a-delay-at-the-end.md), the audit rebuilds what its headers put in doubt. The signs are an epoch that lasts too long, a clock that goes back,
a restart near the period's end, and a break just before its start. [investigating.md](../../docs/investigating.md#the-rest-of-the-fleet) says how much each has rebuilt.

**Cost.** A host whose clock has jumped is rebuilt from the jump to the period's end, since a step is measured against the error before it. So is one with a break just before the start.

**Limits.** A clock that is steadily wrong gives no sign in the headers. A step during a stop, or in an epoch without entries, looks like any stop or outage, and a fleet has too many of those to rebuild all that follows each.
Those are found [by the servers' dates](audit-misses-a-wrong-clock.md).

**Test.** `TestAnAuditIsNotIntactWhereARebuildIsOpen` in `rebuild`.
