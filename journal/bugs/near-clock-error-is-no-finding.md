# A clock that is wrong by under two minutes can have no finding

Open. It is fixed for a clock that is put ahead while the emitter runs.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a host's clock is wrong by under two minutes for all of a run, a rebuild of the whole host returns those times with no `clock` finding. Nor has it one for a step back that is shorter than the silence around it. An audit lists no such error. Windows whose edges it moves are `open`, and each entry has its witnessed time.

**Breaks.** 26.

**Shown by.** `TestAClockThatStaysAMinuteBehindIsAFinding`.

**Found by** the scenario `near-clocks` of the promise check, on an overloaded machine, where 3,378 entries had wrong times and no finding.
A script then showed it on the programs: a host started with its clock a minute behind, which was put right after eight seconds.

**Cause.** Receipts make a finding only beyond two minutes. A smaller error showed only if the clock ran backwards, and a clock that is put right after it was behind does not.

**Fix.** A clock that gains over ten seconds on the uptime between two notes is a finding, in both verifiers. It waits for the next save, since the clock of a paused machine jumps alike, and is right.

**What is left to try.** Each dated uptime could be compared with the servers' time, and an error of over fifteen seconds reported. That was designed, and not built.
A lag could be reported at once, but a lead only after the next save. Servers whose clocks jump would then give every host a finding, and an audit could not list it without opening every epoch.

**Tests.** `TestAClockThatIsPutAheadIsAFinding`, and `TestBundlesWithLaterNotes` for a pause.
