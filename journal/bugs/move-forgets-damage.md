# A move to the remote store forgets damage that is found meanwhile

Fixed.

**How it showed.** A read found a rotten block in a segment that was being uploaded. Once the move had ended, the store claimed to hold that block again.
Unless repair had been quicker, the server then counted towards the margin without it, until the next read or scrub of the object.

**Cause.** Only sound segments begin to move, and a move copies bytes as they are. The copy began with no marks of damage.

**Fix.** The copy takes over the marks of the original's blocks, in the step that puts it in the original's place. It is then mended like any damaged remote segment.

**Cost.** None.

**Test.** `TestDamageThatIsFoundDuringAMoveIsNotForgotten` in `internal/server/store`.

**Found by** someone whom this entry did not record when it was written.
