# A clock that is put back by under two minutes can leave a window `intact` without its entries

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a host's clock is put back by under two minutes, a window that begins while it is wrong can be `intact`, with no `clock` finding, and lack entries that were sealed in it. They have their false times, and a rebuild of the whole host returns them. Begin a window two minutes early.

**Breaks.** 26.

**Shown by.** `TestAClockThatWasAMinuteBehindLeavesNoWindowIntact`.

**Found by** the scenario `near-clocks` of the promise check, in its one run, with seed 1 and `--seconds 25`. A host restarted with its clock 60 s behind, which was put right 4.6 s later. A window from the middle of that time lacked the entries 8378 to 9068.

**Cause.** By reading, `tolerance` in `internal/protocol/recording` forgives the error that a rebuild sees first, up to 120 s, so that a steadily wrong clock does not open every window. The test shows that for a clock that is then put right. For the real run it is inferred: that clock had also been ahead shortly before, and 120 s are forgiven too while no error has been seen. The limits name only 15 s.

**What is left to try.** No fix has been tried. An error is not steady if it goes away within the rebuild, so the least error that was seen could be the usual one. That changes R25, the vectors and the second verifier.
