# Under a writer without O_APPEND, each copytruncate cost a line

Fixed.

**Found by** a trial with real programs, as an operator would use them.

**How it showed.** Such a writer goes on at its old offset, so the log begins with a hole. Its NULs counted as a part of the first line, which was refused if the log had been over 1 MiB.

**Fix.** Four or more NULs before a file's first line are passed over, with a `cut` note. Fewer may be UTF-16, and those in later lines are kept.

**Test.** `TestCopytruncateUnderAWriterWithoutAppendLosesNoLine`.
