# A server vouches for its streams before it has read its strays

Open. Part of it is fixed.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If nearly all servers start with objects whose indexes their data folders lack, as after a restore of older folders or a copy of a `.remote` file that broke off, a rebuild can lack those objects' entries and still say `intact`, or say `damaged`. Nothing is lost, and it ends once the servers have read the objects.

**Shown by.** `TestAStrayCountsUntilItIsRead`.

**Found by** an independent tester, beside [half-copied indexes](half-copied-indexes-do-not-count.md).

**How it showed.** Ten data folders were restored from a backup of running servers, beside whole disks. For ten seconds a rebuild said `intact` with 50 of 3,050 entries. With one small stray whose numbers were free, real servers had read it before they answered. A large disk or a slow bucket takes longer.

**Cause.** Strays are read in the background, and a server waited for one only if it had seen a writer. It still forgets, in a restart, a copy onto a disk that ends meanwhile. With a few such servers their peers show what they lack.

**Fix.** A start also waits for each stray on a disk that shares log numbers with the data folder, and that no segment covers. Those are read without waiting for the rest to be verified. `TestAStrayThatGoesOnFromAnOlderDataFolderCountsUntilItIsRead` shows that.

**Cost.** Such a server takes no writes until it has taken in those objects.

**What is left to try.** Count every stray, and every object with damaged indexes, as an unfinished copy until it has been read once. That was not built, since such a server takes no writes: after a lost data folder that would last until all its disks are indexed, and a stray whose numbers are taken is read only once all else is verified.
A state that takes writes and proves nothing would avoid that. A bucket's strays are known only after its first listing.
