# Expired epochs that holes could not free stay although there is room again

Fixed.

**How it showed.** Two thirds of a segment of 300 quiet hosts expired on a full disk. Punching freed 18%. After the disk had been grown, the rest stayed until a restart or the next cuts.

**Cause.** Holes free only whole blocks of the disk, and a punched segment counted as done.

**Fix.** It waits, and is rewritten once that fits without making the store full.

**Cost.** None.

**Test.** `TestAPunchedSegmentIsRewrittenOnceThereIsRoom` in `internal/server/store`.

**Found by** someone whom this entry did not record when it was written.
