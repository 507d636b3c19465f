# A search exited with 0 although a line of its window was stored behind a long backlog

Fixed.

**How it showed.** An emitter was stopped for seconds. An HTTP sender then drained 626 lines at one a second. A search of the time around the stop read on for ten minutes, and exited with 0 without the last line.

**Cause.** The search took its guess of ten minutes for the end of the backlog.

**Fix.** If senders have brought entries without a pause of 90 seconds from the backlog up to where the reading ends, the host is `open`. Files and the journal need no such rule, since the emitter seals how far it is behind with them.

**A second fix.** That still missed a line which a sender brought after a pause. We first called this a limit, since a silent sender with old lines looks like one with none. A review refuted that: once the line is sealed, the histories differ, and the search had merely stopped reading.
So if a host has senders, a stop in the window and no other doubt, the search reads on to the present. The first match there, or anything that it cannot read, makes the host `open`.

**Options that lost.** To print such matches would give months of hits for a window of an hour. To call every such host `open` would be a false alarm wherever nothing matches.

**Cost.** A host whose senders never pause is `open` in each past window that has a restart, and so is one whose later entries match. Otherwise all that it has sealed since is read.

**Tests.** `TestABacklogThatOutlastsTheReadingLeavesItsHostOpen` and `TestALineThatASenderBringsAfterAPauseIsFoundOrDoubted`.

**Found by** an independent tester.
