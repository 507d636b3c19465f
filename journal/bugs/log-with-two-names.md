# A second name for a rotated log made the follower loop

Fixed.

**How it showed.** After one `ln` in a log's folder and a rotation, the same lines were sealed thousands of times, and the live log was never read.

**Cause.** The file was listed under both names, and passed for its own successor.

**Fix.** Each rotated file is listed once.

**Cost.** None.

**Test.** `TestARotatedLogWithTwoNamesIsReadOnce`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
