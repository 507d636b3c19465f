# Some cases of the tests of stale receipts would miss a host that counts them

Fixed. The host's check of freshness [went with all writing without agreement](../only-with-agreement.md), and these tests with it. With that check taken out, some of their cases had still passed.

**Test.** `TestAnUnmarkedRecordIsSavedOnlyByReceiptsFromAfterTheSwitch` tests the rule that took its place, without a clock.

**Found by** an independent tester.

**Evidence.** At first the case of four receipts in `TestARelayThatKeepsAReceiptDoesNotLoseASavedEntry` passed as well.

**Cause.** Servers now [wait for seven stores](frozen-host-before-the-switch.md) before they sign, so the host was never offered the unsafe save. Servers of earlier releases still offer it.

**What was tried.** In those cases all ten servers now refuse echo links, as those of e74b3cf8 do. Each then signs as soon as it has stored a record.
Puppets would not do, since they keep nothing, and these cases need real disks that can be replaced and read. All six cases of the three tests then reported the lost entry, and we called this fixed.

Later the two cases passed again with the planted bug, on the real clock and on a fake one. We infer that a host which reaches the new disk offers the batch to it, whatever it counts.
So two new cases keep it from the new disks. They caught the planted bug in 4 of 10 runs, and without it passed 60 of 60.
