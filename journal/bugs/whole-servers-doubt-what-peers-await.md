# Servers that hold everything can doubt what their peers await

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** While four or more servers' remote objects are missing, the servers that hold everything can say that they may lack saved entries. The margin is then too low.

**Breaks.** 39.

**Shown by.** `TestAServerThatHoldsTheOldEpochsWhichItsPeersAwaitStaysInTheMargin`.

**Found by** a tester who attacked the fix for [a new disk whose peers await objects](new-disk-while-peers-await-objects.md). That fix has brought it in.

**How it shows.** Seven servers' remote objects are missing. They had the older part of each life, and the hosts write on. The other three hold everything, and yet say that they may lack saved entries.
`status` gives a margin of -7 in place of -4, and no longer shows which servers are whole. It errs on the safe side, so it is less bad than the bug that was fixed.
It takes four servers that await objects, are away or lie, so no disk may be wiped then anyway. It ends when those are repaired, or their objects are back.

**Cause.** An awaited stretch mostly ends in an old epoch. The comparison reads no disk, and so can match that epoch only if it happens to be in memory. A pass clears such doubts about what a peer holds, but none is made for what it awaits.

**What a fix needs.** The server has to look those epochs up on its disk, and remember the answers. To do that while it reads the list would let one liar cause a read for each stream, at every list.
So it needs a pass of its own, for what four peers put in doubt. That has not been built.

**Test.** `TestAServerThatHoldsTheOldEpochsWhichItsPeersAwaitStaysInTheMargin` in `internal/server` is expected to fail.
