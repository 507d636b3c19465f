# A running host was `incomplete` just after three servers had died

Fixed.

**Found by** `TestARunningHostIsOpen`, once, among all other tests. It did not repeat in 240 runs, so the cause is read from the code.

**Cause.** Servers that die while they echo can leave a batch stored on a few others. The rest ask their peers after 250 ms, and then sync. A rebuild also gave such a batch 250 ms, and then called it `unavailable`.

**Fix.** While some servers give no statement, the first batch that they could hold begins a wait of a second, which all hosts share. Another can begin a minute later. A batch in between, or a slower sync, still gives `incomplete`, which means to try again.

**What failed.** We first gave that second to every such batch. Liars who give statements and withhold shares then held a rebuild beyond the bounds of two tests.
Then we gave it to one batch of a run. An independent check showed that of four hosts which were rebuilt together, three were still `incomplete`.

**A second cause.** `TestSavingTakesSevenServersThatReachEachOther` failed in 2 of 42 runs. All ten gave statements there, so the wait was not begun, although three were `starting` and could deny nothing.
Writes had just resumed, and the host took up to 650 ms more to save the close of its epoch. The wait now begins if any server is not ready, and for an awaited checkpoint too.
Of 51 further runs, eight took that wait and none failed. `TestABatchOnItsWayMakesNoHostIncompleteWhileServersAreNotReady` shows it each time. That test also failed in 5 of 30 runs, when the holder was not among the first seven to be heard. So a hole that fewer than seven ready servers deny gets the wait too. No rule can do without a wait: [such a batch may have been saved](unsaved-batch-is-incomplete.md).

**Test.** `TestABatchThatServersAgreeOnLateMakesNoHostIncomplete` and `TestEveryHostOfARunIsGivenTheTimeToBeAgreed`.
