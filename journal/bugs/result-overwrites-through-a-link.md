# The evidence could replace a report that was named by a link or a descriptor

Fixed.

**Found by** a tester who attacked the fix for [result files](result-overwrites-the-entries.md).

**How it showed.** `--report` named a link to the file of `--evidence`, which did not exist yet. The run exited with 0, and the report was gone. The same happened with `/dev/fd/3` for both. That breaks promise 23.

**Cause.** Such names are written directly, and were left out of the comparison.

**Fix.** They are followed to their file first.

**Cost.** None.

**Test.** `TestNoResultOverwritesAnother` in `test`.
