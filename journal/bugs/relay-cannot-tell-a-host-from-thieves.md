# A crowded relay turns away the largest batch of a host that looks like the thieves

Open.

**Kind.** Writes can stop.

**Effect.** Dozens of stolen hosts can make a small relay turn away the largest batch of a host that has only just connected, or of any host while no save is quick.

**Breaks.** 14.

**Shown by.** `TestAHostThatHasNothingOpenGetsRoomAtOnce`.

**How it shows.** Some dozens of stolen hosts each hold one large batch at the smallest relay. A host that has nothing open [gets room for as large a batch](many-thieves-fill-a-relay.md) from a hundredth of a second later on. It gets none
in the same instant, nor just after it has connected, nor while the relay has no quick saves. It offers the batch again, and goes direct once it has stalled (R32). Nothing is lost.

**Cause.** In the first case its history is the same as each thief's. In the second it is given a thief's history, or thieves would gain by calling again. In the third, the thieves look like honest hosts behind overloaded servers.

**What is left to try.** To let each newcomer drive out an equal would pass the test. But honest hosts would then drive each other out in an overload, and none might last until a save, which `TestHostsWithEqualBatchesKeepTheirRoomWhileSavesAreSlow` forbids.
A history that is kept by key, and outlasts a connection, could mend the second case for a host that has called before. That has not been built.

**Test.** Three cases of `TestAHostThatHasNothingOpenGetsRoomAtOnce` in `internal/relay` are expected to fail.

**Found by** a reviewer of the tests, who saw that the test of the earlier fix waits for 20 s.
