# A piped `tail` lost the lines that were in the pipe when its reader died

Fixed.

**Found by** a review of the manual, which had a caveat for it.

**How it showed.** The cursor passed a line once it was in the pipe, which holds 1 MiB. If the shipper crashed, no later run wrote those lines.

**Cause.** Before saving the cursor, the writer synced a file, and did nothing for a pipe.

**Fix.** On Linux it waits until the pipe is empty. If the reader has gone, or reads nothing for three seconds after a stop, the cursor stays and the exit code is 1. A watcher with a cursor writes in the same way, but goes on looking.
A pipe that is seen to grow has another writer, and a line then counts once it is in it. What a shipper has read and not yet sent cannot be known: only `--post` has its word.

**Cost.** With a cursor, the pipe runs empty once a second, and `--once` ends only when its lines are read.

**Test.** `TestLinesThatDieInAPipeAreNotDelivered`, `TestAStopPassesOnlyLinesThatAreRead`, `TestAPipeWithAnotherWriterHoldsNothingUp` and `TestAWatchersCursorPassesNoEventInAPipe`.

**Wrong guesses.** An independent tester found three faults in the first fix. A stop gave up on a reader that was only slow, and so repeated lines. A pipe that another program kept full stopped the feed. And the watcher's cursor had no such guard.
The second fix trusted a reader that had read anything since the stop. Another tester's shipper read for one more second and ended, and 2,200 of 2,500 lines were skipped with exit code 0. A stop now waits for as long as the pipe drains.
A watcher that was stopped between two looks did not save its cursor again, and so repeated what a slow reader had taken. Only that tester's script shows this one.
