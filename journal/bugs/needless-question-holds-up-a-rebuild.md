# A question that was no longer needed was put to a slow liar again

Fixed.

**Found by** `TestSlowLiarsCannotHoldUpARebuildOverAnUnsavedBatch`, which a developer saw fail in 6 of 200 runs at fdb66965.

**How it showed.** A rebuild over one unsaved epoch took 30.7 s on a simulated clock, where 25 are allowed. Its answer was right.

**Cause.** If the honest holders of that epoch listed it last, the liars were asked for it apart from the epoch before. Both questions ran out of time and were repeated, although others had long since supplied the earlier epoch.
Only a few questions may be open to a slow server, so the one that mattered waited ten seconds for its turn.

**Fix.** A question is not repeated once all its epochs are settled or given up. That test is unchanged, and its history then stayed within the limit in 8,000 runs of 8,000.

**Cost.** None is left. At first it [had honest holders blamed](holder-blamed-for-a-withdrawn-question.md).

**Test.** `TestAQuestionThatIsNoLongerNeededIsNotPutToASlowLiarAgain` in `internal/investigate/gather`.
