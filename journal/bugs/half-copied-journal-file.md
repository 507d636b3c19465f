# A journal file that was half copied when it was read was never finished

Fixed.

**Found by** an independent tester.

**How it showed.** An archive was half copied into `--journal-dir` while the next one was whole. 82 of 600 records stayed unread, with a `dropped` finding, although the file was whole seconds later.

**Cause.** The numbers that a position [keeps as skipped](journal-archives-come-late.md) began after the last one in the short file's header, so its unread end passed for read.

**Fix.** After a file that is shorter than its header says, the skip begins after the last record read. The rest is read as a late file once it comes.

**What failed.** With only that, a slow copy still lost one record, which was refused when the file ended within it. Such a record now counts as part of the missing end.

**Cost.** The `dropped` finding stays, since nothing says at the time that the rest will come.

**Tests.** `TestAFileThatIsHalfCopiedWhenTheNextIsReadIsFinished`.
