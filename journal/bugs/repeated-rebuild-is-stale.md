# A repeated `rebuild --all` passes an old result off as today's

Fixed.

**How it showed.** A host had stopped cleanly, was rebuilt, and then ran again. The same command kept the old result, called the host `intact`, and exited with 0. Only a clause of the last line said that hosts were kept.

**Cause.** A kept result was checked for purges and new lives, and not for its end.

**Fix.** A result is kept only if no life goes further now than it was read, or the reading had passed the end of its range. The audit that looks for purges already shows that.
The first fix compared only the numbers of entries, and a tester showed that a run without any stayed unseen. So the last stop and the last sealed time count too.

By that rule alone, a run over running hosts could never be resumed. So a run that resumes an unfinished one keeps that run's `open` hosts, which claim no end, and counts those that are behind.

**Cost.** Repeating a finished run rebuilds every running host whole, unless `--until` had passed, and `earlier/` keeps what it replaces.

**Test.** `TestARepeatedRebuildOfAllGivesWhatWasSavedSince` in `test/images`.

**Found by** a review.

**A slip.** A later change took any other ending for news, also that of a stream which liars had cut short, and so replaced a `damaged` result. `TestAFolderThatIsResumedKeepsItsGaps` caught it.
