# A copy's empty batch with a late time ends a window

Fixed.

**How it showed.** A thief who had copied a host added a batch without entries to an epoch that ended in a crash, and claimed a late time for it. A window by time then listed what the host had saved afterwards as strays, and was `open`.

**Found by** the simulator, in about one schedule of 400 with agreement. A host was cloned, the clone's first epoch was saved, and the original then added an empty batch to the epoch before.

**Cause.** Such a batch takes no numbers, so it is no rival, and servers agree on it (R9). Its time moves the window's clock past the end (R23). It takes no liar.

**Fix.** The window goes on if the next checkpoint does not descend from those batches, and does not pass the end itself. The broken link is then reported inside the window, as it is in the whole stream. Both verifiers have the rule.
The simulator's judge no longer excuses the case.

**Other options.** To leave such a batch's time out takes the next checkpoint in advance, and so a new field in the evidence. To take the passing back needs none.
Servers could call the batch a rival of the next checkpoint. But the batch can come first, and would then stop the host, which [we later accepted](restored-host-goes-on.md). To ask that the checkpoint was witnessed before the window's end fails a host that restarts in an outage.

**Cost.** The checkpoint may be the thief's, and the batch the host's. His entries with old times are then valid in a window that ends between the host's last entry and that batch, as they are in the whole stream. They used to be strays.
The two histories give the same records, and the window is `damaged` in both.

An empty epoch cannot do the same. A host uses each epoch's number in turn and saves in order, so a copy's epoch before a saved one is a rival.

**Tests.** `TestACopysEmptyBatchDoesNotEndAWindow` and `TestAThiefWhoLeavesOutAnEmptyBatchDamagesTheWindow` in `test/attack`, and three bundles of `TestBundlesOfWrongClocks` in `test/verifier`.
