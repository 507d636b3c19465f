# A running host was `incomplete` just after three servers had died

Fixed.

**Found by** `TestARunningHostIsOpen`, once, among all other tests. It did not repeat in 240 runs, so the cause is read from the code.

**Cause.** Servers that die while they echo can leave a batch stored on a few others. The rest ask their peers after 250 ms, and then sync. A rebuild also gave such a batch 250 ms, and then called it `unavailable`.

**Fix.** While some servers give no statement, the first batch that they could hold begins a wait of a second, which all hosts share. Another can begin a minute later. A batch in between, or a slower sync, still gives `incomplete`, which means to try again.

**What failed.** We first gave that second to every such batch. Liars who give statements and withhold shares then held a rebuild beyond the bounds of two tests.
Then we gave it to one batch of a run. An independent check showed that of four hosts which were rebuilt together, three were still `incomplete`.

**Test.** `TestABatchThatServersAgreeOnLateMakesNoHostIncomplete` and `TestEveryHostOfARunIsGivenTheTimeToBeAgreed`.
