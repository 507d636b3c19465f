# `expire ask` counted other lives than `expire sign` cut

Fixed.

**Found by** a review.

**How it showed.** `expire ask` said "Seven servers agree on cutting N lives", which reads as what will be deleted. `expire sign` then cut fewer or more.

**Cause.** The asker made a plan of its own from the servers' answers. The authority also goes by its sightings and its quiet holds, which no asker has. Those spare some lives, and an old sighting cuts a life that the servers would keep.

**Fix.** The asker makes no plan. It says how many lives the servers have answered about, and that `expire sign` decides and shows the cuts.

**Test.** `misspelt-orders.txtar` in `test/operator`.
