# A file of enrollments that was cut short was recalled as if it were whole

Fixed.

**How it showed.** `recall` took the enrollments before the cut, and said nothing of the rest. The authority then began lives again, and could give the missing ones' numbers out twice.

**Cause.** The PEM decoder passes over a block that it cannot read.

**Fix.** A file is refused if it begins more blocks than can be read. A cut exactly between two blocks cannot be seen.

**Cost.** None.

**Test.** `cut-short-recall.txtar` in `test/operator`.

**Found by** someone whom this entry did not record when it was written.
