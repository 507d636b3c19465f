# A cluster can have only 4,096 purges

Open.

**Kind.** Writes can stop.

**Effect.** A cluster's 4,097th purge is refused, so a later flood cannot be removed before it expires. Release 73d2b7d9 also refuses a cluster file of over 4 MiB.

**Breaks.** 68, 120.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** An independent tester showed the refused purge on the programs, once. The older release's refusal was only read.

**Cause.** Each order stays in [the cluster file](last-room-of-the-cluster-file.md) for good, and `MaxPurges` bounds them.

**What is left to try.** Drop a purge's order once its life is cut whole. No fix has been tried.
