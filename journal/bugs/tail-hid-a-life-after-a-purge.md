# After a purge, a running `tail` never showed the host's next life

Fixed.

**Found by** an independent tester.

**How it showed.** A feed was behind with a flood when that was purged. It wrote `purged`, and nothing more of that host until it was restarted. That breaks promise 135.

**Cause.** The planner remembered the end that the servers had once claimed, and a later life waited until the earlier one had told that much. A purge lowers the end, and the memory never fell.

**Fix.** A life's debt is bounded by the present claim. An end that vanishes, as in a cut of the whole life, gets a rebuild, which names what has gone: before, only a restart did.
A server's statements are forgotten once they are no longer asked for, since they too kept a claim up. The planner's seventeen fields are now a stage, a reading, a debt and a stall with a named cause.

**Cost.** One rebuild for each life that is cut whole.

**Test.** `TestALifeWhoseEndFallsHoldsBackNoLaterOne` and `TestATailAndAWatcherTellWhatARebuildFinds`.
