# A server's disk without a free byte cannot free itself by moves

Open. Nothing is lost.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A server whose disk something else has filled to the last byte cannot free it by moves to the remote store, until a little room is made.

**Shown by.** `TestADiskWithoutAFreeByteFreesItselfByMoves`.

**Found by** a tester of the operators' commands.

**How it shows.** Something other than the store takes the last of its disk, reserve and all. Each move to the remote store then uploads its segment, and fails. The server serves what it holds and refuses writes, until a cut or somebody makes a little room. Then the moves go on by themselves.

**Cause.** A segment's indexes stay on the local disk, about 0.3% of it. They are written to a new file, and only once that is synced is the segment removed. The store's own writes leave room for this, since they stop at the reserve.

**What is left to try.** No fix was built. To free the segment's blocks first would, after a crash, leave a segment with holes and an object that is noted as unwanted, and so lose that server's shares. A file that holds room for one move is the safe way, and is a new mechanism.

**Test.** `TestADiskWithoutAFreeByteFreesItselfByMoves` in `internal/server/store` is expected to fail. It also shows that nothing is lost, and that a little room is enough.

**In detail.** A server's disk without a free byte [cannot free itself by moves](full-disk-cannot-move.md) to the remote store. A move first writes the segment's indexes, about 0.3% of it. Nothing is lost. Make that room, and give the store a file system of its own. (`TestADiskWithoutAFreeByteFreesItselfByMoves`)
