# Lines that fit the position of a log that was rewritten during a stop are not read

Limit. If the new text has as many lines in as many bytes as were read, a start goes on after them. A rebuild and an audit give a `cut` finding, and the lines are still in the log.

These two histories leave the same spool and the same log:

1. The emitter reads five lines B, and stops. Three are appended.
2. It reads five other lines A of the same length, and stops. The log is rewritten as B and the three.

The spools must be the same (`TestAPositionTellsNothingOfTheText`). A thief has all that a start has, and can write any guess into the log. So a start that told the
two apart would tell him whether A, which is gone, was his guess. No key or short checksum changes that.

To read B in the second history is therefore to repeat it in the first. Every restart would then seal each busy log again from its start, and promise 10 would mean nothing.
The file's blocks on the disk would be a sign that does not depend on the text. But a file system may give the same ones out again or move them, so we built on that [only for mapped logs](rewritten-mapped-log-is-not-read.md).

**Test.** `TestALogThatIsRewrittenWhileTheEmitterIsDownIsNoted`, and `TestALogThatHasOnlyGrownIsNeverTakenForRewritten` for the first history.

**Found by** a review of [the earlier fix](log-rewritten-while-down.md).
