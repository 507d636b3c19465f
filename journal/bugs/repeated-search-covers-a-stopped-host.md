# A repeated search named no stop after the end of its first run

Fixed.

**Found by** an independent tester.

**How it showed.** A finished search with `--since` was repeated 93 s after its host was stopped. It read up to the present, and called the host covered in full.

**Cause.** The repeat kept the end that the first run had chosen. Beyond that end, only losses are reported.

**Fix.** Each pass chooses its end again.

**Test.** `TestARepeatedSearchChoosesItsEndAgain`.
