# An audit drops some of what its own rebuilds find

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** An audit can say `unbroken` although the epochs that it opened around a restart were damaged, or those that it opened for a doubtful clock were damaged or unavailable. It may then have missed a rewritten log or a wrong clock. A rebuild reports the damage.

**Shown by.** `TestAnAuditReportsTheDamageThatItMeetsAroundARestart`.

**Found by** an independent tester, by reading. The test shows the restart, with every key share spoiled. Nothing has shown the clock's case yet.

**Cause.** `checkRestarts` takes from its rebuilds only rewritten logs and the lack of servers, and `checkClock` only a wrong clock.

**What is left to try.** Both could add the findings that make such a rebuild `incomplete` or `damaged`. That was not tried, for lack of time to run the promise check, which judges audits under faults.
