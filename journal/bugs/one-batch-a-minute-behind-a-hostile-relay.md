# A host can save only one batch a minute behind a hostile relay

Fixed.

**How it showed.** After an outage of the servers, a host whose relays were all hostile saved next to nothing for up to six minutes. That broke promises 40 and 41.
The simulator met it once in about 1,900 schedules. Seed 19 failed at ba54f474, with [a corrected count of the faults](../simulator-in-ci.md#two-schedules-had-a-fourth-fault). It has the switch, three re-keyings, two `truncate` liars, a `seven` relay and the fault `stale-receipt`.
After healing, one host saved two marked batches in 180 s, and could not stop cleanly. The other hosts could.

For each batch, two servers answered through the relay that fewer than seven had voted, and five that fewer than seven had stored it. One of the two had a new disk, and called itself whole.

**Cause.** R45 [excused the relays](../outages.md) after an outage, even those that saved nothing. Without the excuse that begins when the servers return, that schedule passes. Its course is the same until the healing.
In the test's model the host goes direct 181 s after the outage, and after 1 s without R45. The relay's seven servers include both liars. That they kept their echoes from the two servers which did not store is our reading, and was not traced.

**Fix.** The excuse has no length of its own any more. It lasts while the relays save something in every round, and the oldest batch's wait stays within a bound that shrinks. [The journal](../judging-relays.md) has the design.

**Test.** `TestAHostLeavesRelaysThatSaveNothingSoonAfterAnOutage` and `TestRelaysCannotHoldAHostAfterAnOutageBySavingALittle`.
