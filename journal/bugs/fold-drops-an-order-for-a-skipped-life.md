# `revoke host '*'` dropped the order for a life that the register had skipped

Fixed.

**How it showed.** A restored authority revoked a forgotten life by its number, and began the next. When the orders were [replaced](last-room-of-the-cluster-file.md), the forgotten life no longer counted as revoked,
since it counted more orders than the file had. Servers still saved nothing of it, but relays admitted it and it could not expire whole.

**Cause.** A life was taken to be in the register if a later one was.

**Fix.** An order that revokes lives by their numbers stays unless the register has each of them.

**Cost.** None.

**Test.** `TestFoldingKeepsAnOrderForALifeThatTheRegisterHasSkipped` in `internal/authority`.

**Found by** someone whom this entry did not record when it was written.
