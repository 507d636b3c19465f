# A thief's long branch forks what a host saves in later epochs

Open.

**How it shows.** A host's memory is copied, and the host crashes and goes on. The thief adds batches to the epoch that has no close, and three liars and one honest server take them. They can cover 2²⁰ numbers.
Each of the host's later epochs that starts among those is one more branch of the fork. With a stale receipt for the next checkpoint he can cover twice as many. For a quiet host that may be all the rest of its life.
Its entries are exported apart, and are valid only with its receipts file. No entry of the thief's is valid there, and what was saved before the theft is not affected.

**Found by** a reviewer, in the cost of [an earlier fix](bug-later-epoch-takes-a-forks-numbers.md).

**Cause.** The history has a twin, in which the long branch is the host's and was saved. The thief has then counted one stale receipt for the next checkpoint, and got true ones for all his later epochs, since servers compare only neighbours (R9).
To return the later epochs would make his entries valid at the numbers of saved ones.

**What was tried.** The fork no longer reaches [numbers that no host can have got to](bug-far-rival-forks-the-rest-of-a-life.md). To cover only the numbers that the thief's entries really have would gain little, since 16 MiB hold nearly 2²⁰ empty ones.
What is left is to tell the two histories apart, which takes [proof that a batch was saved](bug-stale-receipt-overrules.md#what-is-left-to-try).

**Test.** `TestALongRivalDoesNotForkWhatAHostSavesInLaterEpochs`, marked as expected to fail.
