# A hostile relay's repeats push out the request that came by another route

Fixed.

**Found by** an independent tester, from reading. The test below then showed it on one server's ledger.

**How it showed.** Eight requests may wait for one record. A relay that repeated its offer pushed out the host's own, or its hedge, which cost the host a retry.

**Cause.** The oldest request made room, whoever had sent it.

**Fix.** The oldest of the same key makes room, and another's only if that key has none.

**Cost.** None was seen.

**Test.** `TestACarriersRepeatsPushOutOnlyItsOwnRequests` in `internal/server/ledger`.
