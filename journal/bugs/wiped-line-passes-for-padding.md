# A line that is overwritten with NULs passes for padding

Fixed.

**Fix.** A start [seals `cut`](../continuity.md) for any log that has come to end in NULs, however many. While the emitter runs, such a line [came and went between two looks](line-cut-off-unseen.md), and the report states the gap. A line that the emitter has read, and that is then wiped, is still `cut`.

**Test.** `TestNULsThatStayGetTheSameAnswerWhateverTheyWere` and `TestNULsThatAreCutOffGetTheSameAnswerWhateverTheyWere`.

**What it did at 42feac1f.** If a log's last lines are overwritten with NULs before they are read, and those look like room for later lines, there is no finding until they are cut off. They look so if they are 4 KiB or more, make up whole pages, or are in a log that was empty. In a log that is known to have its size beforehand, there is none at all.

**How it showed.** A line was logged and zeroed in a pause or a stop. Four seconds later, under the running emitter, the NULs were cut off. The rebuild was `intact`, where 77ee9e86 had `cut`.

**Cause.** [The fix for mapped logs](mapped-log-is-not-read.md) took any four NULs at the end for padding, and no longer compared real sizes.

**An earlier fix.** NULs that are cut off give `cut`, unless text has been seen to come in their place, or the file had a whole number of 4 KiB pages when its first text was found. No line is repeated.
The first exception alone would give a false finding for a mapped log that gets no line after the emitter's first look.

A second fix notes NULs that stay. They give `cut` after a second, or at a stop, unless they may be a writer's room: the log was empty or is known to have its size beforehand, they are 4 KiB or more,
or its size or its growth is a whole number of pages. The second's wait is for a writer that makes room for each line, and fills it at once.

**What failed.** At first a start noted that only if the log had not grown. The test then appended a line before the first look, and got no note.

**Cost.** [Some honest padding gives `cut` too](unfilled-padding-gives-a-finding.md). So does room of under 4 KiB that a writer leaves unused for a second, until the emitter has once seen it filled.

**What that left.** These two histories, each between two looks at a log that has `a`, leave the same bytes and size, and any times:

1. `x` is appended and overwritten with NULs, and the log is made a page long.
2. A writer makes the log a page long, to map it.

A note for the first would be a false alarm for every quiet mapped log. Likewise, a line that is put into a mapping and wiped there leaves nothing. Nobody else has checked this argument.
A wiped line that another follows before the next look is sealed as NULs before that one, like any text that is changed before it is read.

**Found by** an independent tester.

An independent tester found the two histories sound, but no proof that nothing is left to try: NULs could be noted in a log that this run has seen grow only by appends.
