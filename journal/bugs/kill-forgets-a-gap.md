# A kill erased the gap in the looking that it ended

Fixed.

**Found by** an independent tester.

**How it showed.** A log waited unread for seven seconds behind a full buffer, while another input went on. After a kill, a window within those seconds was `intact`, with no gap and no finding.

**Cause.** A gap was sealed only by the look that ended it. The crash is dated by the last batch, which the other input had filled, so it did not cover that time.

**Fix.** The host knows each reader's last look. Every batch carries the longest gap that is open when it is cut, so the batch that dates a crash states all gaps up to it.
That holds for a file, a pattern and a journal, and for a reader that a stop leaves behind. Readers join overlapping gaps already, so no format or verifier changes.

**Cost.** A batch that is cut in a gap has 16 more bytes, for which it had room. Cutting a batch reads two numbers for each followed log.

**Test.** `TestAKillDoesNotEraseTheGapThatItEnds`.
