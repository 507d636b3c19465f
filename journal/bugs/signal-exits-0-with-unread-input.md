# After a signal, `emit` exited with 0 although standard input was unread

Fixed.

**How it showed.** `emit <file` got SIGTERM after 24,840 of 1,000,000 lines. It exited with 0, and the rebuild was `intact` with no finding. So `&& rm file` lost the rest in silence.

**Cause.** The input returned the same result for a stop as for the end of its stream. The guide excused it.

**Fix.** An input that has not reached the end of standard input looks whether there is more, without taking any. If so it seals a `lost` note, and `emit` exits with 74.
Half a line that was refused at the stop gives 74 too. The pipe of a busy writer is empty now and then, so the writer gets half a second, and the pipe is looked at
again just before the exit.

The first version took that second look even after the end of the input. A file of `/proc` then gave 74 although all of it was read, as an independent tester found.

Two other ways lost. Exit code 75 tells a script that the next start saves the rest, which is false here. And to fail every stop of a pipe that is still open would fail a daemon that has saved all it was given.

**Cost.** The stop of an idle pipe takes half a second longer. If another emitter takes the pipe over, the stream has a `lost` finding although no line is missing.

**Test.** `TestASignalThatLeavesStandardInputUnreadIsNoConfirmation`. `TestEmitStdin` and `TestTheRestOfALineThatAStopHasCutIsNoted` had asserted the wrong code, and now assert 74.

**Found by** two independent testers.
