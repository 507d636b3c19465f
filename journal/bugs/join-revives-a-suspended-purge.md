# A join put a suspended purge back in force

Fixed.

**Found by** an independent tester.

**How it showed.** A purge was signed, and the authority was backed up. A hold then suspended the purge, and was later made quiet. The restored authority placed the quiet hold again, signed something else, and joined the branches. The servers erased the held life, against promises 46 and 50.

**Cause.** A join kept the order that takes the most, unless a hold stood in the other file. The check for quiet holds passes over the authority's own orders.

**Fix.** What either branch has suspended stays suspended, so only a new order ends a suspension. Both verifiers read unjoined branches in the same way. A first attempt let any suspended order win when the two lists are merged. That also suspended what the holding branch had purged itself, which an existing test caught.

**Cost.** A suspended purge that only one branch has ordered again must be ordered once more.

**Test.** `TestAJoinDoesNotPutASuspendedPurgeBackInForce`.
