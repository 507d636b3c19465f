# A watcher's key had an investigator's places at a server

Fixed.

**Found by** a review of [the watcher's design](../watch.md).

**How it showed.** By reading: a watcher's key is always online, yet its thief could take all the spare places for reads that investigators share.

**Cause.** Servers gave the same places to every grant, with or without entries.

**Fix.** Grants without entries, which registrars have too, are a class of their own. They share other spare places, a quarter as many, and take none of the investigators'.
When connections or memory run short, such a grant has a quarter of an investigator's weight. The bound on the reads of all grants together is unchanged.

**Cost.** A watcher has fewer reads under way at once. That was not timed on a large fleet.

**Test.** `TestAWatcherTakesNoPlaceFromAnInvestigator` in `internal/budget`, and `TestAGrantWithoutEntriesHasNotAnInvestigatorsPlaces` in `internal/server`.
