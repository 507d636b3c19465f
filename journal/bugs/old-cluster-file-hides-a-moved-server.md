# With an old cluster file, a server that had moved was taken for one that is down

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** One server had moved and three were down. With a cluster file from before the move, `rebuild` said `incomplete` and "try again", which never helped. `hosts`, `audit`, `usage` and `expire ask` failed too. That breaks promises 21, 48 and 50.

**Cause.** The call to the old address failed before any other server had shown the newer file, and only `status` asked again.

**Fix.** These commands first take in the files of the first four servers that answer, of which one is honest. A program that uses the library calls `Investigator.Refresh` for that.
If all four have the old file, or none answers within two seconds, the moved server is still missed, and the answer errs on the safe side as before.

**Cost.** One more handshake with each server for each command, and two seconds if seven servers are silent. The library has one more method.

**Test.** `TestAnOldClusterFileDoesNotHideAServerThatHasMoved` in `test`.
