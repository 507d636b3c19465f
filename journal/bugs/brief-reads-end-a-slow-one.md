# Three stolen grants could end every slow read of an honest one

Fixed.

**How it showed.** Two stolen grants filled a server's places with reads that each ended within a second, and a third asked for a place. An honest grant lost its only read, although the two had twelve each.
So a rebuild over a slow link could be kept from finishing by three grants, where it should have taken more grants than places.

**Cause.** [The bound on all grants' reads](many-grants-take-memory.md) ended a read of the greediest grant among those whose reads had run for a second. Thieves with brief reads were never among them.

**Fix.** The greediest grant is chosen among all. If its oldest read is too young, none is ended yet. That read then either ends by itself, and its place goes to the grant with fewest, or it becomes old enough.

**Cost.** A grant that finds no place may wait up to a second longer.

**Test.** `TestThievesWithBriefReadsCannotEndAnHonestGrantsOnlyRead` in `internal/budget`.

**Found by** someone whom this entry did not record when it was written.
