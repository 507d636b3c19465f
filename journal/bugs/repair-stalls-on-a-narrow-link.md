# Repair of a large epoch over a very narrow link stopped short of its end

Fixed.

**Found by** `TestALargeEpochIsRepairedOverAVeryNarrowLink/entries_of_3000`, in the run of `.ci/run` on 00e88661.

**How it showed.** Behind a simulated link of 1 Mbit/s, a server repaired most of an epoch of 40 large batches in about two minutes, and then stored nothing more. After twenty minutes it still lacked three to six of them.
It said truly that it was `catching-up`, so the margin was right and nothing was lost. That broke promises 6 and 42. The case failed in 6 of 87 runs at 00e88661, and in 5 of 87 at fdb66965.
With entries of 30,000 bytes nothing at all was repaired, in 5 runs of 5.

**Cause.** Outlines count entries and not bytes, so repair guesses 80 bytes of share for each entry, and raises the guess when an answer is larger. If a round ended with seven or fewer batches left, the next round's guess
fell below `largestFetch`: 41,776 bytes against 65,536 in one trace, where the truth was about 375,000. Repair then asked for all at once, the pings timed out behind the answer, and the round ended. Each later round guessed the same.

**Fix.** A raised guess is kept across rounds. Another trial, in which the guess had no say on a flooded link, passed 90 runs of 90 with entries of 3,000 bytes, and was not tried with larger ones.
The better cure is to put sizes into outlines, so that nothing is guessed.

**Test.** `TestALargeEpochIsRepairedOverAVeryNarrowLink` has a new case with entries of 30,000 bytes. With the fix that failed in 0 of 10 runs, and the old case in 0 of 100.
