# A server's disk without a free byte cannot free itself by moves

Fixed.

A store with a bucket now keeps [a ballast](../full-disks-and-bad-bits.md) of a sixteenth of its largest segment, and gives that up for a move. `TestADiskWithoutAFreeByteFreesItselfByMoves` passes.

What follows is the account from before that.

**Found by** a tester of the operators' commands.

**How it shows.** Something other than the store takes the last of its disk, reserve and all. Each move to the remote store then uploads its segment, and fails. The server serves what it holds and refuses writes, until a cut or somebody makes a little room. Then the moves go on by themselves.

**Cause.** A segment's indexes stay on the local disk, about 0.3% of it. They are written to a new file, and only once that is synced is the segment removed. The store's own writes leave room for this, since they stop at the reserve.

**What is left to try.** No fix was built. To free the segment's blocks first would, after a crash, leave a segment with holes and an object that is noted as unwanted, and so lose that server's shares. A file that holds room for one move is the safe way, and is a new mechanism.

**Test.** `TestADiskWithoutAFreeByteFreesItselfByMoves` in `internal/server/store` is expected to fail. It also shows that nothing is lost, and that a little room is enough.
