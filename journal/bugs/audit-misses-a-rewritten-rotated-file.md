# An audit missed the rewriting of a rotated file that stood still through a run

Fixed.

**Found by** a review. An independent tester showed it on the programs.

**How it showed.** A rotated log stood still through one run of the emitter, and was rewritten during the next stop. An audit named only the stop, while a whole rebuild found the rewriting.

**Cause.** A start does not read a file that is at rest, so that run seals no bookmark for it. [The rebuild around the next restart](audit-misses-a-rewritten-log.md) had nothing to compare with, and took that for no change.

**Fix.** If a start has found a file whose earlier bookmark was not read, the audit looks eight times as far back, until it has that bookmark or has read all of the life that is kept and granted.

**Options that lost.** Each start could read every rotated file, to seal its bookmark. That would cost every start, and do nothing for what is stored already.

**Cost.** An audit of a restart at which a resting file had changed rebuilds up to eight times as much as lies between the two bookmarks.

**Test.** `TestAnAuditFindsARewrittenLogThatStoodStillThroughARun`.
