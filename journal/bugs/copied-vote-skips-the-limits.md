# A record whose vote was copied is stored without any limit

Fixed.

**Found by** an independent tester, from reading. The test below then showed it on one server's ledger.

**How it showed.** A server that had copied a vote from four peers (R16) stored its record with no check of the epoch's size, its spans, the allowance or the disk's room. Three liars and one honest voter can have a server on probation copy a thief's votes.

**Cause.** Those checks were made when a vote was cast, and an offer that found a vote was taken for a repeat.

**Fix.** The first offer for a copied vote is admitted like a first copy. Our first version counted the record's own vote among the spans before it, and so refused one batch too early.

**Cost.** A server on probation now puts off what any other would.

**Test.** `TestARecordWhoseVoteWasCopiedIsAdmittedLikeAnyOther` in `internal/server/ledger`.
