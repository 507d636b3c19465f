# A test of an unseen truncation waited for a warning that was not logged

Fixed.

**How it showed.** On a loaded machine, the case `copied-elsewhere` waited a minute for "changed without growing".

**Found by** `TestLinesThatAreCutOffUnseenAreNotedByTheirTraces`.

**Cause.** Its pause took over 250 ms, so the follower searched for the copy, and warned of that first. An input logs one warning a second.

**Fix.** The test goes on after that warning too. It wants the same entries, and the same `cut` at the same place.

**Test.** Its case `copied-slowly` always has so long a pause.
