# A thief's later epoch was valid at the numbers of a fork

Fixed.

**How it showed.** A host saves a batch after its memory was copied, and dies. The thief gets a rival of it onto one honest server, and three liars serve that too. He then saves a later epoch that starts at the same
numbers, which servers allow since they compare only neighbouring epochs (R9). A rebuild reported the fork, and returned his entries as valid at the numbers of the saved batch. That took no new disk and no receipts file.

**Cause.** A fork reserved no numbers, so that one long branch could not bar all later epochs. But any of its branches may be the saved one.

**Fix.** An epoch that starts inside a fork is one more branch of it (R21). So no entry is valid at a number that a fork covers.

**Cost.** A thief's long branch takes the host's later epochs into the fork, as far as its numbers go. One epoch of his can cover 2²⁰ numbers.
Those entries are exported apart, and are valid only with the host's receipts file, which is [an open bug](long-rival-forks-later-epochs.md). A checkpoint at a far number [no longer covers all the rest of the life](far-rival-forks-the-rest-of-a-life.md).
The rule changed in the specification and in both verifiers. No format did.

**Test.** `TestALaterEpochCannotTakeTheNumbersOfAFork`, in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
