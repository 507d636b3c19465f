# An honest running host was `incomplete` for one rebuild

Fixed.

**How it showed.** With seven honest servers ready, and relays that drop batches, a running host was now and then `incomplete`. The finding said that the hole had been saved, perhaps during the rebuild.

**Cause.** The rebuild passed on a header that was sealed after its last question for a hole, and that header said that the hole was saved. Entries leave a rebuild in order, so it could not go back.
Such a header came with the second reading itself, or with a later epoch. And some holes were never asked for again: the fifth of a life, and one before its first epoch.

**Fix.** No header is passed on that calls a hole saved and is newer than the last question for that hole. Every hole that the later headers call saved is asked for again, wherever it is.
Once a hole remains that they do not call saved, all that is newer than those headers is left out.

**Cost.** What a running host wrote after that moment is left for the next rebuild. All that was saved when the rebuild began is still in it. No rule of the verdict and no format changed.
The newer headers are left out only if seven servers were heard about all later epochs. With fewer, the verdict is `incomplete` anyway.

**Tests.** `TestABatchThatIsSavedDuringTheSecondReadingLeavesAHostOpen`, `TestAHostThatFillsManyHolesDuringARebuildIsOpen` and `TestAHostThatFillsItsFirstEpochDuringARebuildIsOpen`, in `rebuild`.
In `internal/investigate/gather`, `TestAHeaderThatIsReadAfterTheSecondQuestionMakesNoGap` expected the `incomplete` of this bug, and now expects `open`. `TestManyUnsavedEpochsAreNotEachReadAgain` bounds the time.

**Found by** someone whom this entry did not record when it was written.
