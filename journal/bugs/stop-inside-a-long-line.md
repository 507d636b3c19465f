# A stop inside a long line lost it, and the next emitter sealed its tail

Fixed.

**How it showed.** Emitters took turns on one pipe with lines of 900 KB. In 13 of 15 handovers a line was refused, and its tail became an entry that nobody had written.

**Cause.** After a stop the emitter reads byte by byte, and the writer's half second of grace counted the emitter's own time. That was enough for some 400 KB.

**Fix.** Only the time in which the pipe is empty counts. A line is given up for its length only if it cannot be an entry, and after eight seconds.

**Cost.** A stop can take a second or two longer, and eight if the line has no end. A writer that stalls in the middle of a line still leaves its tail in the pipe, after a refusal. That [now has a note](rest-of-a-line-sealed-without-a-note.md).

**Test.** `TestAStopReadsToTheEndOfALineHoweverLongThatTakes`.

**Found by** a tester of the clients and connectors.
