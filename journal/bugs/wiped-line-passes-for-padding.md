# A line that is overwritten with NULs passes for padding

Open. Part of it is fixed.

**Effect.** If a log's last lines are overwritten with NULs before they are read, there is no finding until those are cut off. In a log that is known to have its size beforehand, there is none at all.

**Breaks.** 10.

**Kind.** Lines can be lost before they are sealed.

**How it showed.** A line was logged and zeroed in a pause or a stop. Four seconds later, under the running emitter, the NULs were cut off. The rebuild was `intact`, where 77ee9e86 had `cut`.

**Cause.** [The fix for mapped logs](mapped-log-is-not-read.md) took any four NULs at the end for padding, and no longer compared real sizes.

**Fix.** NULs that are cut off give `cut`, unless text has been seen to come in their place, or the file had a whole number of 4 KiB pages when its first text was found. No line is repeated.
The first exception alone would give a false finding for a mapped log that gets no line after the emitter's first look.

**What failed.** At first a start noted that only if the log had not grown. The test then appended a line before the first look, and got no note.

**Cost.** [Some honest padding gives `cut` too](unfilled-padding-gives-a-finding.md).

**What is left.** While the NULs stay, the file is the same as one whose writer has made room and not used it yet. A note after some time would be a false alarm for every quiet mapped log, and was not built.

**Shown by.** `TestNULsThatAreCutOffAreNotedUnlessTheyWerePadding`, whose case `wiped-and-left` shows what is left.

**Found by** an independent tester.
