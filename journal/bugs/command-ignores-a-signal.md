# A command that was stuck did not end on a signal

Fixed.

**Found by** an independent tester.

**How it showed.** A search that one line held up went on after Ctrl-C. So did any command that was writing to a full pipe, or reading an open one. Only a second signal ended it.

**Cause.** The first signal only ends a context, which a read or a write of a pipe does not heed. The sorted hits were also written without a look at it.

**Fix.** A command that has not ended 8 s after a signal is cut off, with exit code 1. `index` and `tail` get 45 s. `emit`, `serve` and `relay` hold entries, and keep their own rules.

**Cost.** A command that is cut off leaves what a kill would, such as its temporary folder of encrypted hits.

**Wrong guesses.** We first meant to wrap standard input and output. But the commands look at those files, to find a terminal, to widen a pipe and to sync.

**Tests.** `TestACommandThatIsStuckOnAPipeEndsOnOneSignal`.
