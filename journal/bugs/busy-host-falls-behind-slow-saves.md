# A host that writes over 2 MiB in the time of one save falls behind

Open.

**Kind.** Writes can stop.

**Effect.** While saves are slow, a host that writes over about 2 MiB in the time of one falls behind, until its buffer is full. Before the switch to agreement, so does any host whose saves take over eight seconds.

**Breaks.** 40, 79.

**Shown by.** `TestABusyHostKeepsPaceAlthoughEverySaveTakesEightSeconds`.

**Found by** a review.

**Evidence.** The first case showed on the programs, [with syncs of 8 s](../slow-disks.md) and 500 entries a second. The second showed in [the model of a host's routes](late-saves-grow-a-backlog.md).

**Cause.** A route has at most 4 MiB open. A lone host without relays now has [only 2 MiB](starved-emitter-passes-its-memory.md), so by reading it falls behind at half that rate. Receipts of unmarked epochs expire, which caps their window.

**What is left to try.** Keep open offers in the spool, and not in memory, so that the window can grow with a save's time. No fix has been tried.
