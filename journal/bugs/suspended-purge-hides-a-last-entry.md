# A purged life had no last entry once a hold had suspended the purge

Fixed.

**Found by** an independent tester.

**How it showed.** The servers had erased for a purge, and a quiet hold followed. `hosts` then gave that life a last entry of 0 and no time, and `watch` left it out, although a rebuild proved two entries. That breaks promise 28.

**Cause.** With the purge suspended, a server's highest epoch was again the last that it had ever stored. That one was erased, so the server listed nothing for the life.

**Fix.** If the highest epoch is empty, and no cut explains that, a server lists the last one that it has.

**Test.** `TestAServerListsWhatAPurgeHasLeftAfterAHoldSuspendsIt` in `internal/server`.
