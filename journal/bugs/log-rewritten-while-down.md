# A log that was rewritten while the emitter was down lost its first lines without a finding

Fixed.

**Found by** a review of the faults that the manual excused.

**How it showed.** Five lines were read, the emitter stopped, and a program wrote eight others of the same length in their place. Five of the thirteen were skipped, and the rebuild was `intact` with no `source` finding. After a kill, any five lines within the same KiB would do.

**Cause.** A position has no checksum, since a thief could test guesses against it. So a start can only count lines.

**Fix.** The checksum is sealed instead, in each batch that moves the position and again at a start, and a rebuild compares the two (R38).

**Options that lost.** A checksum in the spool would let the start read the log again, and so save the lines. But even a short one lets a thief rule out guesses at a line that is gone. A `cut` after every kill with a changed file would be a false finding for each busy log, and does nothing for a clean stop. A hash of the whole text would have to step over holes, and a start would have to read the rotated files that it now skips. The digest takes the same two samples as a running follower does.

**Cost.** About 20 bytes for each file that moves in a batch. [The lines are still skipped](rewritten-lines-are-not-read.md). The digest [later came to cover the whole text](rewritten-between-the-same-ends.md).

**Tests.** `TestALogThatIsRewrittenWhileTheEmitterIsDownIsNoted`, `TestALogThatHasOnlyGrownIsNeverTakenForRewritten` and `TestBothVerifiersFindALogThatWasRewritten`.
