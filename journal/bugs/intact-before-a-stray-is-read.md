# A server vouches for its streams before it has read its strays

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If nearly all servers start with objects whose indexes their data folders lack, as after a restore of older folders or a copy of a `.remote` file that broke off, a rebuild can lack those objects' entries and still say `intact`, or say `damaged`. Nothing is lost, and it ends once the servers have read the objects.

**Shown by.** `TestAStrayCountsUntilItIsRead`.

**Found by** a review of the fix for [half-copied indexes](half-copied-indexes-do-not-count.md).

**Evidence.** Real servers with one small stray each had read it before they answered. A large disk or a slow bucket takes longer.

**Cause.** Strays are read in the background, and a server waits for one only if it has seen a writer. So it also forgets, in a restart, a copy onto a disk that ends meanwhile. With a few such servers their peers show what they lack.

**What is left to try.** Count every stray, and every object with damaged indexes, as an unfinished copy until it has been read once. That was not built, since such a server takes no writes: after a lost data folder that would last until all its disks are indexed, and a stray whose numbers are taken is read only once all else is verified.
A state that takes writes and proves nothing would avoid that. A bucket's strays are known only after its first listing.
