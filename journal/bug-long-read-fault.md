# A server deletes what its disk has failed to read for two minutes

Open.

**How it showed.** The reads of one log failed in eight rewrites, while writes succeeded. The log was then deleted, although all its bytes could be read again afterwards. The server reports the loss, and repair fetches it again.

**Cause.** A bad sector and a long fault look alike for as long as they last. Waiting for ever would let one bad sector fill the backlog and stop all writes.

**What was tried.** A [short fault](bug-passing-read-error.md) now deletes nothing. No fix was built for a long one. It would take setting the file aside, and a way to take it in again although a segment covers its numbers.

**Cost.** None.

**Test.** `TestAFileThatCanBeReadAgainAfterALongFaultHasLostNothing` in `internal/server/store`, expected to fail.
