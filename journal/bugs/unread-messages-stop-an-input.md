# An input stopped at its next warning if nobody read standard error

Fixed.

**How it showed.** The pipe of `emit`'s messages was full, as under a stalled supervisor. A `touch` of a followed log brought a warning, and the follower stood still
in it. A window in which 40 lines were logged was intact and empty.

**Found by** a tester of the clients and connectors.

**Cause.** Whoever had a message wrote it, and waited. [Nothing showed an input that was stuck](stuck-input-looks-quiet.md), and its watch gave a warning of its own before it sealed a note.

**Fix.** `emit` puts its messages into a queue, which one goroutine writes out. Nobody waits for room in it.

**Cost.** Beyond 1,024 unread messages, further ones are dropped, and their number is logged later. A kill can lose the very last messages. A reader that has stalled puts a clean exit off by four seconds.

**Tests.** `TestAStandardErrorThatNobodyReadsHoldsNothingUp` and `TestMessagesThatNobodyReadsAreDroppedAndCounted`.
