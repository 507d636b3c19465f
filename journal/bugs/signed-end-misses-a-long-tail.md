# A lost tail is `open` if its last run is long, or if its last epochs were never saved

Fixed.

**How it showed.** Seven servers had lost a host's second run, and three prompt, honest ones held it. With 200 batches of one line each, a rebuild against real servers said `open-end 7` and not `truncated 7-206`.
It said the same if the host had gone on writing to the three after it had lost its quorum.

**Cause.** A server sends a stored run whole, and its headers can take nearly 64 KiB. The answer was dropped beyond 16 KiB. And only the last epoch was asked for, whose headers say nothing of earlier ones unless its own checkpoint was saved.

**Fix.** An answer may have 96 KiB, of which only the last headers are kept, as in `hosts`. If the last epoch shows nothing to be saved, the rebuild goes back to the last one that does, within the same wait.

**Cost.** A liar can send 96 KiB for each host, where it was 16. No format changes.

**A second fix.** Of an earlier epoch only the first 96 KiB of headers were read, so a loss of 7 to 1,506 was `truncated 7-605; open-end 606`. If an answer is cut short, the rebuild now asks that server where the epoch ends, and then for its last headers.
To ask that first, for every epoch, would halve the number of steps that fit into the wait.

**What cannot be mended.** Each step back is a round trip, and the wait is short so that liars cannot stall every rebuild. A server that is too slow goes unheard, and the tail is then an open end. Promise 18 now says how far a truncation reaches.

**Tests.** `TestALostTailOfManySmallBatchesIsTruncated`, `TestALostTailThatEndsInUnsavedEpochsIsTruncated` and `TestALostTailIsNamedToItsEndIfItsLastSavedEpochIsLong`, in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
