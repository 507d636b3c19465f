# One liar keeps later windows open for a life that crashed and was revoked

Open. It is fixed whenever the revocation comes before the new life's enrollment, as it does in the runbooks.

**How it showed.** A window long after a revocation stayed `open` because of the old life, if one of the seven receipts that the new life seals had a late date or named an older cluster file.

**Cause.** All seven receipts had to come from before the window, and to name a file with the order.

**Fix.** Receipts now also count as before the window if a checkpoint that was witnessed before it chains back to them. That ends the lie about the date. And a server takes nothing from a life until it has
as many orders for the host as the life's enrollment counts. Any seven receipts of that life then show that four honest servers refuse the earlier ones, whatever file they name.
For an order that names a life by its number, the enrollment names the order's version instead, and servers wait for that.

**Cost.** A host that is enrolled again saves nothing until its revocation is published. Its entries wait in its spool. A window of such a host reads one epoch more. The verdict's rules in evidence change, and an enrollment has the field `needed_version`.

**What is open.** An enrollment cannot know of an order that comes after it. If a life is revoked by its number when the next has begun, a liar can still name an older file. Servers could refuse every checkpoint that
names a newer file than their own, but then each change of the file would stop hosts' writes until seven servers had it. The error is on the safe side, and that was not built.

**Tests.** `TestOneLiarDoesNotKeepAWindowOpenForARevokedLife` in `rebuild`, `TestANewLifeWaitsForTheRevocationOfTheOld` in `internal/server`, and `TestANewLifeSavesOnceItsHostsRevocationIsPublished` in `test`.
`TestOneLiarDoesNotKeepAWindowOpenForALifeThatIsRevokedByItsNumber` in `rebuild`. `TestOneLiarDoesNotKeepAWindowOpenForALifeThatIsRevokedAfterTheNextBegan` is expected to fail.
