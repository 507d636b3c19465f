# A server that has lost its bucket keeps the indexes of what was in it

Fixed.

**How it showed.** All that the lost objects had was repaired, and their segments stayed until all in them had expired. Each start read their indexes again
before the server [counted towards the margin](margin-with-missing-objects.md). Nothing was lost, and no answer was wrong.

**Cause.** The store cannot tell a bucket that is gone from one whose name is mistyped, so it deleted nothing for a missing object.

**What was tried first.** A store that drops such a segment once no stream awaits anything. With a mistyped name, what is repaired moves to the wrong bucket, and correcting the name then lost both copies.
We concluded that a fix needs the operator's word, which was wrong.

**Fix.** An object is a whole segment, so the store can find it again without its indexes. It now forgets a missing object once all of it is repaired, and takes back what it lacks of any object that it does not know.
[Disks](../many-disks.md) needed the same.

**Test.** `TestALostBucketIsForgottenOnceAllOfItIsRepaired` and `TestWhatIsRepairedUnderAMistypedPrefixDoesNotReplaceItsOriginal` in `internal/server/store`.

**Found by** someone whom this entry did not record when it was written.
