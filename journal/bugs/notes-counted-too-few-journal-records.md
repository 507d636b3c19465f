# Once, the notes counted 38 of 40 journal records that a test had removed

Fixed.

**Found by** the test `many-gaps`, under the race detector.

**How it showed.** That case of `TestInputsWithARealJournald` failed once. It did not fail in 120 further runs without the race detector.

**Cause.** The test killed the emitter as soon as a rebuild showed the last entry. The first gap's note is in a batch without entries, which later batches can overtake, and the test did not start the emitter again.
With a sender that was made to hold that batch back, the old test fails with the same words: 38 of 40. The one real failure left no report, so that it went this way is an inference.

No note is lost in that order. The rebuild is `open`, with an `open-end` finding at the note's place which says that a batch is missing there. No later entry counts as saved, and the next start sends the note from the spool.

**Fix.** The test waits until all is saved before the kill, and checks that it has removed all 40 records. The emitter is unchanged.

A developer who did not write that change has checked it. The test still fails if notes stay in memory while the position moves (2 of 40), if only those beyond the sixteenth gap do (34 of 40), and if no gap gets a batch of its own.

**Cost.** That test no longer kills an emitter with unsaved batches, which it did only by chance. The new one always does.

**Test.** `TestANoteThatIsOvertakenBeforeAKillIsNotLost` in `emitter` forces that order.
