# `emit` on a named pipe destroyed the lines of later writers, and exited with 0

Fixed.

**How it showed.** `emit <fifo` ran in a loop, and a script wrote a line to the pipe ten times a second. Every write succeeded, and every `emit` exited with 0. The rebuild had 16 of 40 lines, and was `intact`.

**Cause.** After the pipe's end, the emitter held it open until all was saved. So further writers got in, and their bytes vanished at its exit. It never looked at a pipe again once that had ended.

**Fix.** At the end of a named pipe, the emitter exchanges its reading end for a writing one. Later writers then wait for the next reader, and the emitter can still see what the pipe holds.
If something has slipped in, it takes the reading end back and goes on. Without the permission to write, it looks first and then closes the pipe, as `cat` does.

Another process may hold the pipe open too, as `sudo` does. So the emitter looks again when its inputs have ended, for a `lost` note, and before it exits, for the code 74.

Those looks alone would have been honest, but the loop would still have lost over half its lines.

**Test.** `TestTheEndOfAnInputLosesNothingUnseen`, in its cases `named-pipe` and `held-pipe`.

**Found by** an independent tester.
