# A server vouches for its streams before it has read its strays

Fixed.

**What it did.** If nearly all servers start with objects whose indexes their data folders lack, as after a restore of older folders or a copy of a `.remote` file that broke off, a rebuild can lack those objects' entries and still say `intact`, or say `damaged`. Nothing is lost, and it ends once the servers have read the objects.

**Found by** an independent tester, beside [half-copied indexes](half-copied-indexes-do-not-count.md).

**How it showed.** Ten data folders were restored from a backup of running servers, beside whole disks. For ten seconds a rebuild said `intact` with 50 of 3,050 entries. With one small stray whose numbers were free, real servers had read it before they answered. A large disk or a slow bucket takes longer.

**Cause.** Strays are read in the background, and a server waited for one only if it had seen a writer. It still forgets, in a restart, a copy onto a disk that ends meanwhile. With a few such servers their peers show what they lack.

**Fix.** A start also waits for each stray on a disk that shares log numbers with the data folder, and that no segment covers. Those are read without waiting for the rest to be verified. `TestAStrayThatGoesOnFromAnOlderDataFolderCountsUntilItIsRead` shows that.

**Cost.** Such a server takes no writes until it has taken in those objects.

**The whole fix.** The store has a second state, in which it takes writes and denies nothing (`MayHoldMore`). It is in that from its start until it has listed its bucket, while it has seen a stray and not read it,
and while a `.remote` file has lost its end. Every stray is now read once without waiting for the rest to be verified.

**Its cost.** A server that is restarted while its bucket is down gives no word to a rebuild until that is back. A disk that returns after its repair silences the server until its indexes are read.

**What is not covered.** A disk that is away at the start holds nothing up, or one dead disk would silence a server for good. If the data folder is old too, the server is like one with an old disk, and only its peers show what it lacks.
A read-only store did not wait for strays, [until it could list them](images-deny-their-own-disks.md).

**Tests.** `TestAServerTakesWritesAndDeniesNothingUntilItHasReadItsStrays` in `internal/server`. In `internal/server/store`: `TestAStrayCountsUntilItIsRead`, `TestAStrayThatStaysCountsOnlyUntilItIsRead`,
`TestAStoreMayHoldMoreUntilItHasListedItsBucketAndReadTheStrays` and `TestTheObjectOfDamagedIndexesOutlastsTheirMend`.
