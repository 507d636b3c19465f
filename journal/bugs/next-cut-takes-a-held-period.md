# The next expiry could erase a held period that lay below the last cut

Fixed.

**Found by** an independent tester.

**How it showed.** A server was down, so a cut only hid. A hold on two of the hidden days then reached all ten servers, and the entries came back. The next `expire sign --by-servers-dates` cut past them. That breaks promises 46 and 75.

**Cause.** A server's walk begins at the life's cut, also if that is suspended, so it never met the held period. The new cut named the file with the hold, so nothing contested it. Without the flag, the authority's sightings prevented it.

**Fix.** A server consents to no cut of a life while its last cut is suspended or unerased, and a hold can reach below that. It names the hold as the obstacle.

**Cost.** Such a life does not expire until the release, even if the held period itself was erased earlier.

**Test.** `TestNoCutPassesAHeldPeriodBelowTheLastCut` in `internal/server`.
