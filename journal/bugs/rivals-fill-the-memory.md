# One stolen host takes a server far beyond its memory limit

Fixed.

**How it showed.** A server with a limit of 1 GiB reached 4.6 GiB. In the store alone, 32 epochs of 4 MiB were held at once.

**Cause.** One small rival has the store read a whole epoch, to tell rivals from copies. Four callers did that for a whole chapter of 256 epochs at once, and a merge kept all of it in the index that it was building.

**Fix.** They go one epoch at a time, or by the indexes alone.

**Cost.** None.

**Test.** `TestRivalsNeverBringAWholeChapterIntoMemory` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
