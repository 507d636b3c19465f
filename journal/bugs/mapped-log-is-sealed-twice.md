# A mapped log that was closed during a stop was sealed twice

Fixed.

**How it showed.** The emitter stopped, the writer cut its padding off, and the emitter started, as in a reboot. 1,000 lines gave 2,000 entries and `cut`.

**Cause.** A start took a new time, with a size equal to its offset, for a rewriting. Nothing told it that the file had been longer.

**Fix.** The position says whether the file ends in NULs, and whether those are known to be padding. Such a start then goes on at its offset. NULs that are not known to be padding [give a note](unfilled-padding-gives-a-finding.md), and no repetition.

**Cost.** The position of such a file has 80 bytes, which earlier releases refuse. Their positions lack the two flags, so the stop for the upgrade itself is not covered.
A line that is put into the padding and cut off with it in one stop is [like none](line-cut-off-unseen.md). A log that was also rewritten to the same length [is not always read again](rewritten-mapped-log-is-not-read.md).

**Test.** `TestNULsThatAreCutOffGetTheSameAnswerWhateverTheyWere`, in its case `padding-stopped`.

**Found by** an independent tester.

**Later.** NULs [are no longer judged](../scope-of-files.md), so they give no note in any case.
