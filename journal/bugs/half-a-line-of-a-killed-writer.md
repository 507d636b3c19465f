# Half a line of a killed writer was sealed as a valid entry

Fixed.

**How it showed.** `tail -f log | grep paid | emit` got Ctrl-C. The line `alice paid 1000000000` came back as `alice paid 100000`, with exit code 0 and no finding.

**Cause.** The signal killed `grep`, which had written a part of a line. The emitter took whatever preceded the end of its input for a last line.

**Fix.** At a stop, a pipe's last line is refused if it has no newline, and `emit` exits with 74. The end of the pipe can come before the signal is seen, so the emitter waits a tenth of a second for one.
If none comes, the line is sealed with a `dropped` note. A regular file has no writer to lose, and gets no note.

To refuse at a stop was not enough: a writer can be killed alone. To refuse every such line would have broken `printf text | emit`.

**Cost.** That command now gets the note too, and takes a tenth of a second longer. It puts the same bytes into the pipe as a writer that dies, so nothing can tell them apart. The finding [says so](findings-claim-unknown-losses.md).

**Test.** `TestTheEndOfAnInputLosesNothingUnseen`, in its cases `killed-pipeline` and `killed-writer`.

**Found by** an independent tester.
