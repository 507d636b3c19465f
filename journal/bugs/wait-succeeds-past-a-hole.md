# Go's `Wait` and `Close` succeeded past entries that were not saved

Fixed.

**Found by** a review of the manual's caveats.

**How it showed.** A program appended several entries, and waited for the last, as the guide suggests. If an earlier one had expired or was weakly stored, `Wait` returned no error. Nor did `Close`. Only `Stats` showed it.

**Cause.** Both served `emit`, which reads `Stats`, and whose clients each wait for their own entries.

**Fix.** Both return `ErrNotAllSaved` from then on in that run. `Wait` gives the entry's number with it, so a caller that waits for every entry can go on.

| Option | |
|---|---|
| Return the error once | With two goroutines, one takes it and the other succeeds. |
| Return `ErrWeaklyStored` for later entries | A caller that appends such an entry again would never end. |
| **An error of its own, for the rest of the run** | Chosen. |

**Cost.** A program that treats every error as a failure sees failures until it opens the emitter again.

**Test.** `TestAHostGoesOnAfterFourServersHaveLostTheirKeys` and `TestARunningHostSaysWhichEntriesWereCutBeforeTheyWereSaved`, which had demanded the success.
