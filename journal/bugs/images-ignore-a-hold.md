# Images call held entries expired, if the hold closely followed a cut

Fixed.

**How it showed.** The guide listed this as a limit. Seven servers obeyed a cut, and were stopped before they had heard of a hold. Their images called the entries expired, although they held them and the same servers gave them once they ran.

**Cause.** A server suspends such a cut in its review after hearing its peers, which an image never runs. Nor did a quiet hold pass from one image to the others.

**Fix.** Every image gets the sealed holds of all, and at once suspends the cuts that a hold contests. A cut that has erased still explains what is missing.

**Cost.** None that was measured.

**Test.** `TestImagesGiveWhatAHoldKeepsAlthoughACutHasHiddenIt` and `TestImagesCallExpiredWhatACutHadErasedBeforeAHold` in `internal/server`.

**Found by** a review.
