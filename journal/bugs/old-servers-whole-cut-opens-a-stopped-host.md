# A host that stopped cleanly was `open` once old servers had cut it whole

Fixed, for every cut that is signed from now on.

**Found by** an independent tester, with five old servers.

**How it showed.** A host's last life was cut whole while under seven servers were upgraded. It was then `open` although it had stopped cleanly, and an audit of the fleet exited with 5.

**Cause.** It came from [a fix](whole-cut-makes-a-killed-host-intact.md), which stays since a false `intact` is worse. Old servers do not say how a life ended, so its cut is the same as that of a killed host.

**Fix.** The authority signs no such cut. A life keeps its last epoch until seven servers say how it ended. Nor does an old sighting without that word raise a cut to the whole life.

**What no rule can mend.** A cut that has been made has left nothing that tells a stop from a kill. Both are `open`.

**Tests.** `TestALifeKeepsItsLastEpochUntilSevenServersSayHowItEnded`, `TestASightingThatLacksAnEndingRaisesNoCutToTheWholeLife`, and a case of `answers.json`. `TestAWholeCutWithoutAnEndingLeavesEitherHostOpen` has both histories of an old cut.
It replaces a marked test that demanded `intact` for one of them.
