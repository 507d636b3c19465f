# A program that uses the library lost its positions to a change of spool, with no note

Fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** A program carried host `b`, and in its next run `a` and `b`. `Position` then gave nil for `b`, so the program repeated its entries. The rebuild was `intact`, with no `source` finding.

**Cause.** The default spool is in the first identity's folder, so that was a change of spool. Only `emit` sealed a note of such a change, and a program could not ask for it.

**Fix.** The first call of `Position` after the change seals a `lost` note. A program that uses no positions gets none.

**Cost.** None.

**Test.** `TestAProgramThatLosesItsPositionsToAnotherSpoolSealsOneNote` in `emitter`.
