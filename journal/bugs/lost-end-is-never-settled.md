# A life whose end was lost could never be closed, and was called stopped or retired

Fixed.

**Found by** a review, beside [the fix for the whole fleet](accepted-end-blinds-the-fleet.md), and by an independent tester.

**How it showed.** Four servers or more had lost a life's last epochs, and the operator had accepted that. In a cluster with registrars the life could not be retired, so it never expired and no registrar could replace it.
If nothing at all was left of it, `hosts` exited with 3. `search` said that the host had stopped, and once it was revoked `watch` called it `retired`, both at the last entry that was left.

**Cause.** A retirement names the last checkpoint, and a census and a whole cut need an enrollment. Only their hashes were left. The two false words came from what was left, which ended in a clean stop.

**Fix.** [A purge closes such a life](../lost-ends.md). A registrar and an expiry already take a purge for a life's end, and a census lists each purged life. `hosts` prints the command.
Until then `watch` calls the host `silent`, even if it is revoked or has a notice. And no rebuild says that a host is still stopped unless seven servers have testified, so neither does a search or an audit.

**Cost.** A visit to the authority, which must wait while the host is on hold. Until then the answers are `incomplete`, which is true.

**Tests.** `TestALostEndIsNeitherStoppedNorRetiredUntilItIsClosed`, `TestARegistrarReplacesALifeWhoseLostEndIsClosedAndItExpires` and `TestAPurgeClosesALostEndAndLeavesTheNextLifeIntact`.
