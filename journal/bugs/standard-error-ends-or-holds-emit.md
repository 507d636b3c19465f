# Standard error could still kill `emit`, or keep it from exiting

Fixed.

**How it showed.** The reader of `emit`'s messages had exited. The next warning killed `emit` with SIGPIPE, and a line that it had accepted was lost. With a reader that had stalled, `emit` never exited if it had an error to give.

**Cause.** Go ends a program that writes to a broken standard error. And the last error was written past the queue of messages.

**Fix.** `emit` takes SIGPIPE and goes on. Its last error goes through the queue.

**Cost.** `emit` also exits 0 if nobody is left to read its counts. A stalled pipe that standard output shares needed [a further fix](standard-output-holds-emit.md).

**Test.** `TestEmitEndsAsItShouldWhateverBecomesOfStandardError`.

**Found by** a tester who attacked the fix for [unread messages](unread-messages-stop-an-input.md).
