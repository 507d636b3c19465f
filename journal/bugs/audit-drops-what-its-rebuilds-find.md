# An audit dropped some of what its own rebuilds found

Fixed.

**Found by** an independent tester, by reading.

**How it showed.** With every key share spoiled, a rebuild of a host that had restarted said `damaged`. Its audit opened the same epochs, and said `unbroken`.
Tests then showed the same for the epochs that it opens for a doubtful clock, and at the start of a running host's period. There it also dropped a lack of servers.

**Cause.** Each of those rebuilds was made to answer one question, and the audit took only that answer from it.

**Fix.** The invariant is that an audit's verdict is no better than the damage, or the lack of servers, that it has met in its period. All three now add those, as the rebuilds of the edges did.
A search for an old bookmark can go back beyond the period. Damage there gives a caveat, since one old gap would otherwise make each later audit `damaged`.

**Cost.** If that search meets damage, its part within the period is rebuilt once more.

**Tests.** `TestAnAuditReportsWhatItsRebuildsMeet` in `rebuild`, and `TestAnAuditReportsTheDamageThatItMeetsAroundARestart` in `test/attack`.

**What went wrong.** At first the fix dropped a rewritten log's finding if it equalled that of another log, so that twelve counted as one. `TestAnAuditAndAShortWindowFindALogThatWasRewritten` showed that.
