# The rest of a line that a stop had cut was sealed as an entry, without a note

Fixed.

**How it showed.** A writer stalled after `the user says: `, and `emit` was stopped. The next emitter on the pipe sealed `root logs in` as a whole entry. Only the refusal of the earlier run hinted at that.

**Cause.** Nothing told the next run that the pipe was in the middle of a line.

**Fix.** A run that ends in a line spools the inode of its standard input as a position. A run that is given the same one seals a `dropped` note just before its first entry. It keeps that entry, since a named pipe may have a new writer and a whole line.

**Cost.** Such a new writer gets the note too. After a kill, or for an emitter with another spool, there is no note.

**Test.** `TestTheRestOfALineThatAStopHasCutIsNoted`.

**Found by** the developer of [the fix for long lines](stop-inside-a-long-line.md).
