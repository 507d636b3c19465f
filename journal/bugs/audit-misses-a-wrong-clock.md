# An audit called a period intact although a wrong clock had moved its edge

Fixed.

**Found by** the tester who checked the promises.

**How it showed.** An audit said `intact` where a rebuild said `open`: if the clock was steadily wrong, or was moved during a stop or in an empty epoch well before the period's end, or if a thief had dated a crash
several epochs early. And after [one future time](future-time-empties-later-windows.md) it said `open` of later periods that a rebuild calls `intact`.

**Cause.** An audit had only the host's own times, in which none of these leaves a jump. The receipts that show them are encrypted.

**Fix.** Each server's outline of an epoch says when it got the newest part, and an audit has those outlines anyway. It now compares that date with the epoch's latest time, by the fourth greatest difference in each direction.
A lead of over 5 s near the period's end, or a lag of over 10 s at its start or after a stop at its end, has the period rebuilt before it is called `intact`. If the time that passed the period's end was received before its start,
and the audit would say `open`, the rebuild's report takes its place. The dates are unsigned, so they decide nothing but whether to rebuild, and three liars alone cannot bring that about.

**Cost.** The whole period is rebuilt of a host whose clock is wrong by that much, and also of an honest one that had a backlog at the period's start. After an outage that is the whole fleet, so begin a long audit outside one.
The servers log those readings.

**Limits.** The dates are of an epoch's newest part, and the receipts of its checkpoint. A thief who holds back only the last batch can hide his lead from an audit, as he can hide it from a rebuild by holding back the checkpoint.
An epoch that fewer than four of the servers that were heard list gives no sign. A crash that is dated early by under 10 s gives one only if it comes just before the period.
These were [a bug of their own](audit-can-still-miss-a-wrong-clock.md), which is fixed.

**Tests.** `TestAnAuditSeesAWrongClockByTheServersDates` and `TestAnAuditIsNotOpenForAFutureTimeThatReceiptsRefute` in `rebuild`.
The servers of those tests used to date each epoch by the host's claim, and now by the time that its receipts name.
