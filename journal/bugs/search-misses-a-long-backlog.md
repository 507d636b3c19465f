# A search exited with 0 although a line of its window was stored behind a long backlog

Open. The case that showed it is fixed.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A sender may bring lines from a stop over ten minutes late, after a pause of over 90 s. `search --until` then lacks them and exits with 0, though it names the stop. Search without `--until`.

**Breaks.** 80.

**Shown by.** `TestALineThatASenderBringsAfterAPauseIsFoundOrDoubted`.

**How it showed.** An emitter was stopped for seconds. An HTTP sender then drained 626 lines at one a second. A search of the time around the stop read on for ten minutes, and exited with 0 without the last line.

**Cause.** The search took its guess of ten minutes for the end of the backlog.

**Fix.** If senders have brought entries without a pause of 90 seconds from the backlog up to where the reading ends, the host is `open`. Files and the journal need no such rule, since the emitter seals how far it is behind with them.

**What cannot be known.** A sender that is silent and still has old lines looks to the emitter like one that has none, so no sealed note can say that a backlog has ended. The stop is always named as a blind spot, and a search without `--until` finds such a line.

**What is left to try.** This was first called a limit, and a review refuted that. The two histories look the same only until the line is sealed. After that they differ on the servers, and the search has merely stopped reading. It could read on to the present after a stop, at the cost of all entries since, or call the host `open`. Neither has been tried.

**Cost.** A host whose senders never pause is `open` in each past window that has a restart.

**Tests.** `TestABacklogThatOutlastsTheReadingLeavesItsHostOpen`.

**Found by** an independent tester.
