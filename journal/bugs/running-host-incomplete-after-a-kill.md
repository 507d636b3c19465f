# A running host was `incomplete` just after three servers had died

Fixed.

**Found by** `TestARunningHostIsOpen`, once, among all other tests. It did not repeat in 240 runs, so the cause is read from the code.

**Cause.** Servers that die while they echo can leave a batch stored on a few others. The rest ask their peers after 250 ms, and then sync. A rebuild also gave such a batch 250 ms, and then called it `unavailable`.

**Fix.** While some servers give no statement, the first batch of a run that they could hold is given a second. A later one, or a slower sync, still gives `incomplete`, which means to try again.

**What failed.** We first gave that second to every such batch. Liars who give statements and withhold shares then held a rebuild beyond the bounds of two tests.

**Test.** `TestABatchThatServersAgreeOnLateMakesNoHostIncomplete`.
