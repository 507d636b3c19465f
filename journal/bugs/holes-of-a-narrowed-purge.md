# A server that missed a purge's suspension could claim what it had punched out

Fixed.

**Found by** a tester who attacked the fix for [a suspended purge](suspended-purge-is-not-refilled.md).

**How it showed.** A server obeys a purge, and is then away while a join suspends it, the hold is released, and the life is purged from a later epoch. It then claims the epochs
in between, which it has punched out, until its scrub comes round. With three such servers the margin was full, but they and a fourth gave 5,000 of 15,000 entries. That breaks promises 6 and 39.

**Cause.** The store [looked for holes](holes-of-a-suspended-purge.md) only under an order that was suspended. A first fix compared each order with the one before it, and so forgot
to look if the server stopped just then, or had lost its copy of the cluster file.

**Fix.** The catalogue notes from which epoch on each stream may have holes. The note is lowered when a purge takes effect, and raised only once the stream has been read. It is saved in the same
batch as the damage that the reading finds. The store vouches for no stream whose note reaches below what is purged. That one rule has replaced those for suspended and for narrowed orders.

**Cost.** The catalogue has a new key. A server reads what is left of every life with an order, before it counts towards the margin, if that key is lost or was never written, if it has crashed
between moving a segment and saving the catalogue, or if a missing object comes back. After a large breach that can take long. A suspended life is now read once, and no longer at each start.

**Tests.** `TestAStoreThatMissesASuspensionDoesNotVouchForWhatItHasPunchedOut`, `TestAStoreThatIsStoppedAsItLearnsOfANarrowerPurgeStillFindsItsHoles`,
`TestTheHolesOfANarrowedPurgeAreFoundInTheRemoteStore` and `TestAPurgeThatStandsIsNoReasonToReadAtAStart` in `internal/server/store`.
