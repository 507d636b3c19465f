# Servers that hold everything can doubt what their peers await

Fixed.

**Found by** a tester who attacked the fix for [a new disk whose peers await objects](new-disk-while-peers-await-objects.md). That fix has brought it in.

**How it showed.** Seven servers' remote objects are missing. They had the older part of each life, and the hosts write on. The other three hold everything, and yet say that they may lack saved entries.
`status` gives a margin of -7 in place of -4, and no longer shows which servers are whole. It errs on the safe side, so it is less bad than the bug that was fixed.
It takes four servers that await objects, are away or lie, so no disk may be wiped then anyway. It ends when those are repaired, or their objects are back.

**Cause.** An awaited stretch mostly ends in an old epoch. The comparison reads no disk, and so can match that epoch only if it happens to be in memory. A pass clears such doubts about what a peer holds, but none is made for what it awaits.

**Fix.** Once four peers could put a stream in doubt by what they await, the server looks those stretches up on its disk when they are next listed. It remembers which it holds, for each peer and for the round.
To look up every awaited stretch would let one liar cause a read for each stream, at every list. We also thought of having the peer list the whole chain that it would hold, since memory has its head.
But that head is being written, so every busy stream would be in doubt for a moment at each list.

**Cost.** The margin is right only from the second list on, which is 30 s later in a large fleet. A stream with more holes than a list has stretches [still cannot be matched](many-holes-cannot-be-matched.md).

**Tests.** `TestAServerThatHoldsTheOldEpochsWhichItsPeersAwaitStaysInTheMargin` in `internal/server`, and `TestWhatThePeersAwaitCountsAgainstTheMargin` in `internal/protocol/catchup`.
