# Standard output could keep `emit` from exiting

Fixed.

**How it showed.** Both outputs of `emit` went to one pipe, as they do with `2>&1`, and its reader had stalled. On SIGTERM the stream was stopped and saved, but the process stayed. A supervisor that waits for it starts no new one.

**Cause.** The counts were written to standard output with no limit on the wait.

**Fix.** `emit` waits five seconds for that write.

**Cost.** A reader that leaves a full pipe unread for longer, such as a pager, does not get the counts. The exit code is the same.

**Test.** `TestEmitExitsAlthoughBothItsOutputsAreStalled`.

**Found by** a tester who attacked the fix for [standard error](standard-error-ends-or-holds-emit.md).
