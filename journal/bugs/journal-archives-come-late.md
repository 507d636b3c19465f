# Journal archives that came after their newest file were never read

Fixed.

**Found by** an independent tester.

**How it showed.** A journal was being copied into `--journal-dir` at the first start, and `system.journal` sorts before its archives. The stream had 10 of 30 records, also after a restart, and was `intact` with no finding.

**Cause.** A position had only the last record of a series, and every file before that passed for read. The first start excuses gaps, so there was no note either.

**Fix.** A position keeps the numbers that it has skipped between files. A file that ends in such numbers is read as a series of its own, which is named by the file's id. If its first records were read while it grew, only the rest is read.
A position has room for 160 runs of numbers. Once that is full, the first start excuses no further gap.

We built neither of two other ways. The lowest number that was read does not show a file that is missing from the middle. With the skipped numbers under a key of their own, a kill between two writes could repeat a file.

**Cost.** A position has up to 21 bytes more for each run, and most have one run or none. Late records stand in the stream where they came. A gap that opens after the first start gets its note at once, and so does a file that is cut short,
since nothing says that the rest will come. A position of an earlier release does not say what it has skipped, so files below it stay unread.

**Tests.** `TestFilesThatComeInAnyOrderAreReadOnce`, `TestTheRestOfAFileThatComesLateIsRead`, `TestALateFileThatIsCopiedSlowlyIsReadWhole`, `TestAFileThatWasReadAndIsPutBackIsNotLate` and `TestASkipThatAPositionHasNoRoomForIsNoted`.
