# A pattern of several files is held to a rate, although it is the host's only input

Open. It is fixed for a pattern of one file.

**Kind.** Writes can stop.

**Effect.** In an outage, such a pattern gets only 5 MiB ahead of its rate, however much of the buffer is free. Its lines wait in their files, with an `unreadable` finding.

**What to do.** Raise its rate with `--input-rate`.

**Shown by.** `TestAHostsOnlyPatternIsNotHeldBackForItsOtherFiles`.

**How it showed.** In an outage, 6,516 of a file's 30,000 lines were taken, with the buffer nearly empty. The same file, followed by its name, gave them all.

**Cause.** A pattern and its file counted as two inputs, and the file was held back for the pattern's sake. An input that was no longer configured counted too.

**Fix.** Only what can bring entries counts. `TestAHostsOnlyFileIsNotHeldBackForItsPatternOrForAMissingInput` shows that.

**What is left.** The first attempt counted a pattern once, whatever it matched. `TestThePartsOfAnInputHaveOneRateTogether` then failed: a second of a flood put 19 MiB ahead of a quiet file's next line.
Whoever can write to one file could have filled the buffer, and shut out the others. That is worse than lines which wait, so the attempt was taken back.
That test and the marked one have the same history: an outage, one pattern, a quiet file and a loud one. Nothing shows whether the quiet one will have a line. So no rule passes both while a stream is saved in order.

**Found by** an independent tester.

**The argument was checked** by an independent tester, by reading. It is sound for those two tests while saves are in order. It does not show that 5 MiB is the needed bound.
