# A refusal was reported thousands of entries from its place

Fixed.

**How it showed.** The fourth line of a log was too long. A whole rebuild had the `refused` finding at 1,222 to 4,920, and a rebuild of entries 1 to 10 had none.

**Cause.** A batch sealed only the number of its refusals, and a rebuild put that after the batch's last entry.

**Fix.** A later note, of kind 11, says before which entries the refusals came. Both verifiers report each there, and in just those ranges that hold it.

The tester proposed to cut a batch at each refusal, within a budget. A flood alternates refusals with entries, so beyond the budget the place would have been lost again.

**Cost.** About three bytes for each place, and one comparison for each entry that is sealed or rebuilt. What earlier releases sealed has no places, and is reported as before.

**Test.** `TestARefusalStandsAtItsPlaceInEveryRangeThatHoldsIt` and `TestBothVerifiersPlaceARefusalAmongTheEntriesOfItsBatch`.

**Found by** an independent tester.
