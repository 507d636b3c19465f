# A server with no room for a cut does not testify

Fixed.

**How it showed.** After a restart such a server stayed `starting`, so its statements did not count. With three liars that leaves fewer than seven.

**Cause.** A peer's list counts only once the server has that peer's cuts, and the store took no cut that it could not sync.

**Fix.** If the cuts file finds no room, the cut is obeyed from memory. Whatever deletes syncs the cuts first.

**Cost.** A full server that restarts can show expired epochs again, until it has heard from a peer.

**Test.** `TestAServerWithNoRoomForACutStillTestifies` in `internal/server`, and `TestACutThatFindsNoRoomIsObeyedAndDeletesNothingUntilItIsSynced` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
