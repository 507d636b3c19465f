# A host confirmed expired entries on the word of a cut, without receipts

Fixed.

**Found by** `TestSchedules`, with seed 65 at 76972555.

**How it showed.** A host came back after its last entries had expired, and reported a batch as saved for which it had checked no receipt. The batch had been stored, so nothing was lost. But promise 1 was broken.

**Cause.** [The fix of a false alarm](saved-entries-are-called-given-up.md) let a cut at the host's own checkpoint stand for the receipts.

**Fix.** That change is undone. Only seven checked receipts confirm an entry. We did not teach the judge to accept a cut, since that would have weakened the promise.

**Cost.** The false alarm came back, until such entries were counted apart.

**Test.** `TestACutConfirmsNoEntry`. It replaces a test that demanded the confirmation.
