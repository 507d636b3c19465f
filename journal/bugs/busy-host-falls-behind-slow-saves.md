# A host that writes over 12 MiB in the time of one save falls behind

Open.

**Kind.** Writes can stop.

**Effect.** While saves are slow, a host that writes over about 12 MiB in the time of one falls behind, until its buffer is full. Without relays that is 2 MiB, if saves take under a second.

**What to do.** Use relays, and raise `--buffer`.

**Breaks.** 40, 79.

**Shown by.** `TestAVeryBusyHostKeepsPaceAlthoughEverySaveTakesEightSeconds`.

**Found by** a review.

**Evidence.** It showed on the programs, [with syncs of 8 s](../slow-disks.md) and 500 entries a second. The case before the switch showed in [the model of a host's routes](late-saves-grow-a-backlog.md).

**Cause.** The direct route kept the shares of every open offer in memory, so a lone host had [only 2 MiB](starved-emitter-passes-its-memory.md) open.

**Fix of a part.** While saves take over a second, further offers stay in the spool, and each share is read back as it is written. The window grows with a save's time, as it did by a relay.
In `TestABusyHostWithoutRelaysKeepsPaceWithSlowDisks`, a host writes 800 KiB a second for a minute, to servers whose syncs take 2 s. Its last entry waited for 76 s, and now does for 4 to 9, in 60 runs.

**A window that stood still.** At first that test failed in 3 of 12 runs, and later in 1 of 48, with waits of about 40 s. The first slow save found the disks idle, and its 4 s became the route's own delay.
In the bad runs each later save waited for a sync at both of its steps, and took 8 s. That was just the time allowed, so the window neither grew nor shrank, and stayed at 4 MiB where 6.4 were needed.
Now `waitForSyncs` works out the part of the own delay that the link cannot account for. Busy disks may double that part. If it is most of the delay, up to five more seconds are allowed, and that window grows by a third in each round.
Allowing a third of that part was too slow: one run in 100 still waited for 18 s. A half, or all of it up to five seconds, overfilled the link of `TestSlowDisksDoNotMakeAHostOverfillANarrowLink`.
Applying it to delays of a second overfilled one after a pause, so it starts at two seconds.
`TestABusyHostKeepsPaceAlthoughOnlyItsFirstSaveFindsTheDisksIdle` waited for three minutes without it.

**Cost.** Such a batch is read and coded up to ten times, if the servers are far apart. Where disks are slow and the link is narrow too, the link's queue is somewhat longer.

**What remains.** A connection has at most 3 MiB of one host's shares unanswered, which is 12 MiB of batches. A server keeps an offer in memory until it is agreed, so some bound must stay until waiting offers go to its disk.
Receipts of unmarked epochs expire, which caps their window.
