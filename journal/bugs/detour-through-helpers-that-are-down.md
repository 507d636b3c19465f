# A detour kept calling helpers that were down

Fixed.

**Found by** an independent tester, in one run.

**How it showed.** With two sites cut apart and three of the four servers of the third paused, writes took 11 to 26 s to resume, where about ten are promised.

**Cause.** All servers of the third site took turns as helpers, and each call through a paused one cost 3 s.

**Fix.** Only those whose echoes are heard take turns, if there are any. The time was not measured again.

**Test.** `TestTheHelpersThatAreHeardTakeTurns` in `internal/server/detour`.
