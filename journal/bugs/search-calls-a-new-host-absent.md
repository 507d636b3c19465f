# A search without an end said that a new host did not exist

Fixed.

**Found by** an independent tester, as a lead.

**How it showed.** `search --since` said "did not exist" of a host that was under a second old.

**Cause.** Such a search chooses an end that every running host can prove, up to 90 s ago, and judges each host by that. One that began later was `absent`, although its entries were searched.

**Fix.** If the reading beyond that end finds the host's start, the host counts like one that began just before: the time until then is a blind spot.

**Test.** `TestAHostThatBeganAfterTheChosenEndIsNotCalledAbsent`.
