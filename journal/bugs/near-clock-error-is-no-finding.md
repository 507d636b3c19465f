# A clock that was wrong by under two minutes could have no finding

Fixed.

**Found by** the scenario `near-clocks` of the promise check, on an overloaded machine, where 3,378 entries had wrong times and no finding.
A script then showed it on the programs: a host started with its clock a minute behind, which was put right after eight seconds.

**How it showed.** A rebuild of the whole host returned those times with no `clock` finding. Nor had it one for a step back that was shorter than the silence around it.

**Cause.** Receipts make a finding only beyond two minutes. A smaller error showed only if the clock ran backwards, and a clock that is put right after it was behind does not.

**Fix.** A clock that gains over ten seconds on the uptime between two notes is a finding. So is an epoch in which a save proves an error of over 15 seconds. Both verifiers have these rules.
A pause cannot cause the second, since it moves the true offset only one way, and each bound is used only on the side on which it holds.

**What was not chosen.** A lead could be kept from each note until the next save. That needs state, and the checkpoint is enough: a lead that arises later in an epoch is a jump, and shows at the next checkpoint.
Saves alone would not do for a short run, whose only save is its checkpoint's, so that one's receipts count too. The limit for receipts could simply be lowered, but that would change the findings of streams without later notes.

**Cost.** If most servers' clocks are wrong by over 15 seconds, every host has the finding. An audit opens no notes, so it still finds a steady error only beyond two minutes, or at its period's edges.

**Tests.** `TestAClockThatStaysWrongIsAFinding`, `TestNoPauseAndNoSlowSaveProvesAClockWrong`, `TestAClockThatIsPutAheadIsAFinding`, `TestBundlesWithLaterNotes`, and `TestAShortRunShowsThatItsClockIsWrong` on the programs.
