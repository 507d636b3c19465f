# `hosts` can show an earlier last entry than was saved, if objects are missing

Fixed.

**How it showed.** The end of a life's last epoch was in objects that nine servers had lost. The census was complete, and ended the life early.

**Cause.** A server's list of heads stopped counting only if a missing object had taken all of a life's last epoch.

**Fix.** It does not count if anything from the listed epoch on is in a missing object, and has not been repaired.

**Cost.** While that is so on four servers, a census is incomplete, and so is the list of hosts for a round.

**Test.** `TestACensusIsIncompleteWhileTheEndOfALifeIsInMissingObjects` in `internal/server/store`.

**Found by** someone whom this entry did not record when it was written.
