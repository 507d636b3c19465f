# A logger that blocked stalled the sealing of a program that uses package `emitter`

Fixed.

**How it showed.** The handler of `Config.Logger` blocked at the message of a renewal. No entry was sealed after that, and `Close` did not return.

**Cause.** Messages were handed over by whoever had them, some under the host's lock.

**Fix.** `Open` puts a queue before the program's handler, and a goroutine of its own empties that.

**Cost.** Messages come a moment later. Beyond 1,024 that wait, further ones are dropped and counted. A handler that blocks puts the end of `Open` and of `Close` off by two seconds.

**Test.** `TestALoggerThatBlocksHoldsNothingUp`.

**Found by** the developer of [the fix for standard error](unread-messages-stop-an-input.md).
