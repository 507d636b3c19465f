# A host that stopped cleanly is `open` once old servers have cut it whole

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a host's last life is cut whole while under seven servers are upgraded, it is `open` although it stopped cleanly, and an audit of the fleet exits with 5. Its later windows get a needless `expired`. Upgrade all servers before the next expiry.

**Breaks.** 21.

**Shown by.** `TestAHostThatStoppedCleanlyStaysIntactWhenOldServersCutItWhole`.

**Found by** an independent tester, with five old servers.

**Cause.** It comes from [a fix](whole-cut-makes-a-killed-host-intact.md), which stays since a false `intact` is worse. Old servers do not say how a life ended, so its cut is the same as that of a killed host.

**What is left to try.** An expiry could keep a life's last epoch until seven servers say how it ended. That was not built, and would not mend a cut that has been made.
