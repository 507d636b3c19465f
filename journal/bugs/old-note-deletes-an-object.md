# A data folder from a snapshot deletes the only copy in the bucket

Fixed.

**How it showed.** Seven servers' data folders were copied while a segment moved from a disk to the bucket, and were later put back. Within 5 s each server had deleted the sound object. None of 1,000 confirmed entries came back.

**Cause.** A move writes `STEM.unwanted` before its upload. The store took that note for proof that the move's source still existed, which was true only when it was written.

**Fix.** No file orders the removal of an object any more. The proof is kept in memory, and ends with the run or with a loss that may have touched the object's replacement.
An object that outlasts it is a stray, which goes only once all that is wanted of it is held and verified. The note now only has the parts of an unfinished upload dropped.

**Elsewhere.** We read what else an old folder brings back. A `.kept` note only spares a file. Replaced indexes go without their object. A cut is signed, and an older one deletes less.
The catalogue's marks are read again before a rewrite, and what it calls verified is compared with the file or the bucket before a stray goes. `disks`, `scrub`, `failed-reads` and the last headers delete nothing.
A purge in the folder's cluster file is obeyed, unless the server is given a newer file or has heard of one.

**Slips on the way.** The first version called the object of every failed move unwanted. But a move can fail after its copy is in force, in removing the original.
It also let any loss end the proof. Mending counts as one, so mended objects stayed until the next listing, and an older test failed.

**Cost.** An object that still waits for its removal at a restart has its indexes read once more. If the store does not give it out, as when it is archived, it stays until it is restored or deleted by hand.

**Test.** `TestADataFolderFromTheMiddleOfAMoveDeletesNoObject`, `TestALossEndsTheProofThatAnObjectMayGo` and `TestARestartLeavesNoExpiredObjectAndNoUploadBehind` in `internal/server/store`.

**Found by** an independent tester.
