# Closing the terminal could kill `emit`

Fixed.

**How it showed.** In 7 of 25 runs whose terminal was closed, `emit` crashed and lost up to 26 lines that it had read. Under `timeout`, 1 of 30 did.

**Cause.** A second signal ended the process at once. But one stop often comes as two: the shell and the kernel each send SIGHUP, and `timeout` signals its child and then its group.

**Fix.** SIGHUP never ends the process. A second SIGTERM or SIGINT does so only if it comes over two seconds after the first. This holds for every command of `shardwitness`.

**Cost.** A quick second Ctrl-C does nothing.

**Test.** `TestTheEndOfAnInputLosesNothingUnseen`, in its case `two-signals`.

**Found by** an independent tester.
