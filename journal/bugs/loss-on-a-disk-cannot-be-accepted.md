# A loss on a further disk can never be accepted

Fixed.

**How it showed.** Seven servers lost one object for good. None wrote `lost-entries`, all seven stayed `catching-up`, and every rebuild of that host was `incomplete`. Their logs said to check `--remote`, which they did not have.

**Cause.** The search for losses waits until nothing is awaited, and the waiting ended only with repair or with seven denials.

**Fix.** Once repair has brought all that it can, a server lists in `lost-entries` what it still awaits, and counts towards the margin again once `accepted-losses` covers that. `status` does not call those entries lost, since the disk may only be unmounted. Accepting deletes nothing: an object that comes back counts again. The log names the disks too.

**Cost.** While something is awaited, the server reads the indexes of the missing objects every 10 s, for at most a fifth of its time.

**Test.** `TestTheLossOfSevenServersDisksCanBeAccepted` in `internal/server`.

**Found by** an independent tester.
