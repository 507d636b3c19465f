# One accepted lost end blinds the fleet's commands, and its life never expires

Fixed.

**How it showed.** All ten servers lost one host's last run, and the operator revoked the host and accepted the loss. From then on `watch` and `hosts` exited with 3, and a search of other hosts was `incomplete`. After 300 days the life was still stored.

**Cause.** [An accepted end stays awaited](accepted-lost-end-is-intact.md). Anything awaited made the whole list of heads say "starting", and kept the server from judging that life's cuts.

**Fix.** The list marks that one life, and gives its last epoch that is left. If four servers mark it, `hosts` adds "or later", and `watch` calls it silent. A list with a mark that fewer share does not count in a census, so liars gain nothing. For a whole cut, the walk goes on through the indexes of the lost end, and the cut claims no clean stop.

A first attempt listed the highest epoch as before. That is the lost one, so the life looked empty.

A purge of all that follows an accepted gap makes that gap an end, which is then treated the same. [Two rarer cases](lost-end-is-never-settled.md) have their own entry, and so has [the same host's next life](lost-end-spoils-the-next-life.md).

**Cost.** An earlier release of `hosts` or `watch` passes over the mark.

**Test.** `TestAnAcceptedLostEndPutsOnlyItsLifeInDoubt` and `TestARevokedLifeExpiresOnceItsLostEndIsOld` in `internal/server`.

**Found by** an independent tester.
