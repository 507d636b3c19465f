# A range of numbers did not show that a life was dated back

Fixed.

**How it showed.** A stolen registrar's life claimed old times. `rebuild --life 2 --from 1 --to 1` returned the backdated line, and no finding spoke of its time. A window of time was not affected.

**Cause.** Only a batch that carries receipts shows a clock that is behind, and an epoch's first entries are sealed before those come. The rebuild reported nothing once the range's end was passed.
So this was true of any life, and not only of a registrar's.

**Fix.** A range that has no end in time gets the `clock` finding of each epoch in which it has numbers, as the whole life would. No verdict changes.

**What it does not show.** A thief who puts the clock right before the receipts come looks like a host that began in an outage. Such entries have only their witnessed time against them, and a window of time is `open` (R51).

**Test.** The last case of `TestWhenAHostDidNotExist` in `rebuild`, which is also a vector for the second verifier.

**Found by** an attack on the verdicts for registrars' lives.
