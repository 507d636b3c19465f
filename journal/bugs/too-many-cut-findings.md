# One truncation, or a full disk, gave too many `cut` findings

Fixed.

**How it showed.** One truncation could be sealed twice, with the lines of its copy in between. And a log whose writer keeps trying on a full disk got a note, and a batch, at each look. A report keeps 1,000 findings of a trouble, so a minute of that left a later truncation without a finding of its own.

**Cause.** Both came with [the note for a file that changes without growing](line-cut-off-unseen.md). A truncation sets the size first and the time later, so a follower that started over in between saw a second change. A write that finds no room sets the time and adds nothing.

**Fix.** The first look at a file's text waits for the file's lock, and goes by the time that it has then. After a note, further changes at the same size are sealed as one: ten seconds later, or before the next line, or at a stop.

**Cost.** At first a kill could lose such a second note. That has [a fix of its own](position-spooled-before-its-note.md).

**Test.** `TestOneTruncationIsNotTakenForTwo` and `TestALogThatKeepsChangingWithoutGrowthIsNotedEveryTenSeconds`.

**Found by** someone whom this entry did not record when it was written.
