# Each clean stop in a backlog held up all later entries

Fixed.

**Found by** a tester of the core.

**How it showed.** `emit` was run 70 times while four servers were down. With all ten ready again, the next entry waited for 46 s, about 0.65 s for each run. Nothing was lost. That broke promises 40 and 41.

**Cause.** What an earlier run has left is saved only by a challenge (R36), and each epoch is challenged only once a second. A stop is let out only once all before it is saved (R35), so it always missed its epoch's
first challenge and waited for the second. The later epochs waited behind it, so the waits added up.

**Fix.** A stop begins a new inquiry, whose challenges go at once. The same backlog took 9 s on busy cores. Each stop still takes two round trips, one after the other, as R35 and R36 demand.

**Cost.** A backlog's challenges are no more than before, but come closer together.

**Test.** `TestTheStopsOfABacklogAreSavedWithoutAPause` in `internal/host/outbound`.
