# A store dropped the cuts of an earlier release

Fixed.

**How it showed.** A server started on a store whose cuts had the earlier layout. It warned of a damaged file and went on without them. After an upgrade that
would happen on all ten, and what had expired would look lost.

**Cause.** Cuts had gained two fields, and their file had kept its kind.

**Fix.** The new layout has a kind of its own. A server that finds the old one changes nothing, does not start, and says what to do. The old cuts cannot be
carried over, since their signatures cover other bytes.

**Cost.** A cluster that has cut anything under an earlier release cannot be upgraded in place.

**Tests.** `TestAStoreWithCutsOfTheFirstLayoutIsLeftAlone`.

**Found by** someone whom this entry did not record when it was written.
