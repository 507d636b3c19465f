# A lost tail is `open` if its last run is long, or if its last epochs were never saved

Fixed.

**How it showed.** Seven servers had lost a host's second run, and three prompt, honest ones held it. With 200 batches of one line each, a rebuild against real servers said `open-end 7` and not `truncated 7-206`.
It said the same if the host had gone on writing to the three after it had lost its quorum.

**Cause.** A server sends a stored run whole, and its headers can take nearly 64 KiB. The answer was dropped beyond 16 KiB. And only the last epoch was asked for, whose headers say nothing of earlier ones unless its own checkpoint was saved.

**Fix.** An answer may have 96 KiB, of which only the last headers are kept, as in `hosts`. If the last epoch shows nothing to be saved, the rebuild goes back to the last one that does, within the same wait.

**Cost.** A liar can send 96 KiB for each host, where it was 16. No format changes.

**What remains.** Each step back is a round trip, so a distant server shows only a few. Of an earlier epoch only the first 96 KiB of headers are read. The truncation then ends too early, and an open end follows it.

**Tests.** `TestALostTailOfManySmallBatchesIsTruncated` and `TestALostTailThatEndsInUnsavedEpochsIsTruncated`, in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
