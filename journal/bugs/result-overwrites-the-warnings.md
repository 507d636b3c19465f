# A report could replace the warnings

Fixed.

**Found by** a tester who attacked the fix for [result files](result-overwrites-the-entries.md).

**How it showed.** `rebuild --report e 2>e` exited with 0. The file had the report, and nothing of what the command had written to its standard error.

**Cause.** A result's name was compared with the standard output, and not with the standard error.

**Fix.** Such a name is refused before anything is written. `/dev/stderr` can still be given, and shares the file.

**Cost.** None.

**Test.** `TestNoResultOverwritesTheWarnings` in `test`.
