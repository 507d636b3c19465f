# A repeated search that was interrupted kept results from before the repeat

Fixed.

**Found by** an independent tester.

**How it showed.** A search with `--since` and `--out` finished, and a match was saved. Its repeat was interrupted. The next run exited with 0 and no hit, against promise 80.

**Cause.** Only `finished.json` showed that the results were out of date, and the repeat removed it at its start.

**Fix.** The folder's order counts passes, and each result names its own. A repeat writes the next number before it removes that file.

**Test.** `TestAnInterruptedRepeatStillFindsWhatWasSavedSince`.
