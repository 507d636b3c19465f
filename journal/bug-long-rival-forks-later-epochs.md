# A thief's long branch forked what a host saves in later epochs

Fixed.

**How it showed.** A host's memory is copied, and the host crashes and goes on. The thief adds batches to the epoch that has no close, and three liars and one honest server take them. They can cover 2²⁰ numbers.
Each of the host's later epochs that starts among those was one more branch of the fork. With a stale receipt for the next checkpoint he can cover twice as many. For a quiet host that could be all the rest of its life.
Its entries were exported apart, and were valid only with its receipts file. No entry of the thief's was valid there, and what was saved before the theft was not affected.

**Found by** a reviewer, in the cost of [an earlier fix](bug-later-epoch-takes-a-forks-numbers.md).

**Cause.** The history has a twin, in which the long branch is the host's and was saved. The thief has then counted one stale receipt for the next checkpoint, and got true ones for all his later epochs, since servers compare only neighbours (R9).
To return the later epochs would make his entries valid at the numbers of saved ones.

**What was tried.** The fork no longer reaches [numbers that no host can have got to](bug-far-rival-forks-the-rest-of-a-life.md). To cover only the numbers that the thief's entries really have would gain little, since 16 MiB hold nearly 2²⁰ empty ones.

**Fix.** [A host now seals the receipts of each batch](bug-thiefs-receipts-file.md) before it reports it, which tells the two histories apart. A branch without receipts is an insertion, however long it is. That file has the cost.
A thief who has counted a stale receipt for his own batches still forks as far as their numbers go. The two histories are then the same again.

**Test.** `TestALongRivalDoesNotForkWhatAHostSavesInLaterEpochs`.
