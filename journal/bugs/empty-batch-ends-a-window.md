# A copy's empty batch with a late time ends a window

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A thief who has copied a host can add a batch without entries to an epoch that ended in a crash, and claim any time for it. A window by time that includes that epoch then lists what the host saved afterwards as strays, apart from the valid entries, and is not intact. Rebuild by numbers, or without an end.

**Shown by.** `TestACopysEmptyBatchDoesNotEndAWindow`.

**Found by** the simulator, in about one schedule of 400 with agreement. A host was cloned, the clone's first epoch was saved, and the original then added an empty batch to the epoch before.

**Cause.** Such a batch takes no numbers, so it is no rival, and servers agree on it (R9). Its time moves the window's clock past the end (R23). It takes no liar.

**What to try.** A batch without entries that the next checkpoint does not descend from need not move that clock. That changes R23 and both verifiers. A copy can probably do the same with an empty epoch whose number a crash has left unused, which was not tried.
The simulator's judge allows just this case, in `isStrayBehindACopy`, which is to go with the fix.
