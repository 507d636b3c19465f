# A thief's receipts file can fork what was saved

Open, for unmarked epochs only.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** In epochs from before the switch to agreement, a receipts file that a thief has left can make a fork of entries that the host saved after the theft. They are exported apart.

**What to do.** Rebuild without the file.

**Breaks.** 2.

**Shown by.** `TestWithoutAgreementAThiefsReceiptsFileForksASavedEpoch`.

**Found by** a review. It is what remains of [a worse bug](thiefs-receipts-file.md), and was shown on scripted hosts only.

**Cause.** The file names a batch that no server shows, and the next epoch has its numbers. Two histories give that file and those answers.

1. The batch is the thief's, with a stale receipt. The host saved the epoch after a crash.
2. The host saved the batch, and more than three servers have lost or hidden it. The epoch is the thief's.

The second is beyond the margin, but promise 25 has the file speak however many servers fail. To return the epoch would make a thief's entries valid there, which 93b3c97c does not.
So the rebuild reports a fork, and the finding says to rebuild without the file.

In the first, three liars and four honest servers sign for his batch, and each of the four then gets a new disk before the next signs. In the second, the servers that have lost or hidden the host's batch sign for his checkpoint.
The file, its seven receipts and every server's answers are the same. `TestTheTwinOfAThiefsReceiptsFile` plays both.

**What was tried.** A file that is not trusted was kept from forking a later epoch. That ended this bug. In the twin, the thief's entries 7 to 12 were then valid, and the verdict fell from `damaged` to `open`, so it was left out.

**An independent tester checked the argument,** by reading. It is a trade-off, and no proof. The bug is within the margin, while its twin is beyond it, and there a rebuild without the file gives the thief's entries anyway. A test that plays both histories makes them from the same copy of the host, so its comparison of the two can hardly fail. Only its pinned outcomes test anything.
