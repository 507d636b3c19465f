# An audit misses the rewriting of a rotated file that stood still through a run

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a rotated log stands still through one run of the emitter, and is rewritten during the next stop, an audit names only the stop. A whole rebuild finds the rewriting.

**Breaks.** 27.

**Shown by.** `TestAnAuditFindsARewrittenLogThatStoodStillThroughARun`.

**Found by** a review.

**Evidence.** An independent tester showed it on the programs.

**Cause.** Such a file gets no bookmark in that run, so [the rebuild around the restart](audit-misses-a-rewritten-log.md) has nothing to compare with.

**What is left to try.** Seal a bookmark for every open file at each start, and so in each epoch. No fix has been tried.
