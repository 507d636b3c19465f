# With four servers away, the host's checkpoint was taken for an orphan, and a thief's epoch was valid

Fixed.

**Found by** a tester who attacked [the fix for rivals without a parent](silent-liars-withhold-after-a-theft.md#what-is-fixed), which caused it. It was shown on scripted hosts, with the real prover and evidence, and not on running servers.

**How it showed.** All four honest holders of one of the host's epochs are away, and three liars deny it. A thief's empty rival of it is accepted. Another server shows the host's next checkpoint, which is awaited.
The thief's next epoch was valid at numbers that the host had saved, even with the host's receipts file. The verdict was `incomplete`. Before that fix it was withheld.

**Cause.** A checkpoint counted as an orphan however few servers had denied its parent.

**Fix.** Nothing is an orphan unless seven ready servers have answered for its epoch and the one before. The specification and both verifiers changed. No format did.

**Cost.** A rebuild from fewer than seven ready servers again withholds an epoch for a thief's checkpoint without a parent. The simulator's seeds 219, 910094 and 910244 were run, and fail again. A wrong answer is worse than a withheld one.

**Test.** `TestAnAwaitedCheckpointWhoseParentMayBeAwayStillWithholds` in `rebuild`.
