# A life that ends between a re-keying and its publishing is not cut up to the date

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** A life whose last epochs came between a re-keying and its publishing is not cut up to the date, until it is revoked. Too much is kept.

**What to do.** Revoke that life.

**Breaks.** 48.

**Shown by.** `TestALifeThatEndedBetweenARekeyingAndItsPublishingIsCutUpToTheDate`.

**Evidence.** Only that test shows it. No run of the programs is on record.

**How it shows.** A host writes two epochs, the authority signs a re-keying, and the host writes two more and falls silent before that is published. When all four are due, the life is not cut at all.
A host that writes once more after the publishing is cut as usual. Too much is kept, and nothing is lost. To revoke the life has it cut whole.

**Cause.** A server signs for no checkpoint that leaves a re-keying out, if it received anything up to there after the re-keying was signed. An earlier epoch might name it, and would then be
[what keeps retired keys from counting](retired-keys-in-a-window.md). The server reads no checkpoint to find out. The asker then steps back by 1, 8, 64 epochs and so on, and so also passes over some epochs from before the re-keying.

**What is left to try.** A server could read the checkpoints that it has received since the re-keying, and refuse only if one names it. That has to hold for rivals and for lost checkpoints too, and a mistake would let a thief forge dates.
We weighed that again, and did not build it. A day between signing and publishing leaves 1,440 checkpoints of each such life, which may lie in a remote store by then.
A server that read those could outlast the asker's 15 s, and the whole fleet's expiry would fail. The indexes would first have to say which version each epoch names.

**Test.** `TestALifeThatEndedBetweenARekeyingAndItsPublishingIsCutUpToTheDate` in `internal/server` is expected to fail.

**Found by** a reviewer of the promises.

**In detail.** A life whose last epochs came between a `keygen --rekey` and its `publish` is not cut up to the date, since no server signs for a checkpoint that leaves the re-keying out (R33). Too much is kept, and nothing is lost. [More](life-between-rekeying-and-publishing.md). (`TestALifeThatEndedBetweenARekeyingAndItsPublishingIsCutUpToTheDate`)
