# A slice without hosts was an error

Fixed.

**How it showed.** `rebuild --all --slice` exited with 1 and wrote no summary if no host fell into the slice.

**Cause.** The page needed at least one report.

**Fix.** Such a round writes both summaries, says that there is no host to give a verdict on, and exits with 0.

**Cost.** None.

**Tests.** `TestASliceWithoutHostsIsNoError`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
