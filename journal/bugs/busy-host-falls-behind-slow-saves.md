# A host that writes over 12 MiB in the time of one save falls behind

Open.

**Kind.** Writes can stop.

**Effect.** While saves are slow, a host that writes over about 12 MiB in the time of one falls behind, until its buffer is full. Without relays that is 2 MiB, if saves take under a second. Before the switch to agreement, so does any host whose saves take over eight seconds.

**Breaks.** 40, 79.

**Shown by.** `TestAVeryBusyHostKeepsPaceAlthoughEverySaveTakesEightSeconds`.

**Found by** a review.

**Evidence.** It showed on the programs, [with syncs of 8 s](../slow-disks.md) and 500 entries a second. The case before the switch showed in [the model of a host's routes](late-saves-grow-a-backlog.md).

**Cause.** The direct route kept the shares of every open offer in memory, so a lone host had [only 2 MiB](starved-emitter-passes-its-memory.md) open.

**Fix of a part.** While saves take over a second, further offers stay in the spool, and each share is read back as it is written. The window grows with a save's time, as it did by a relay.
In `TestABusyHostWithoutRelaysKeepsPaceWithSlowDisks`, a host writes 800 KiB a second for a minute, to servers whose syncs take 2 s. Its last entry waited for 76 s, and now mostly does for 4. In 3 of 12 runs under load it waited for over 40 s. That is not traced, so the test is marked.

**Cost.** Such a batch is read and coded up to ten times, if the servers are far apart.

**What remains.** A connection has at most 3 MiB of one host's shares unanswered, which is 12 MiB of batches. A server keeps an offer in memory until it is agreed, so some bound must stay until waiting offers go to its disk.
Receipts of unmarked epochs expire, which caps their window.
