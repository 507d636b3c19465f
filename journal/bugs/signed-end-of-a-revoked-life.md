# A thief and one liar made a revoked life truncated in every later window

Fixed.

**How it showed.** A thief who had the keys of a revoked life signed a further epoch, and one liar showed it. That life was then `truncated` in every window that reached beyond its end, however long after the revocation.

**Cause.** [A signed end](provable-loss-is-intact.md) was believed on the host's signature alone, and was reported whatever the window. Only an open end gave way to a revocation.

**Fix.** Where nothing proven of a revoked life reaches the window, and only signed ends make its tail damage, it is `truncated` only if such an end claims a time from the window's start on,
and no other life's receipts show that the servers had the order before the window (R22). Otherwise it is an open end. If nothing of the life is proven, the signed end shows which orders for the host stop it.

**Cost.** The verdict's rules changed, in the specification and in both verifiers. No format did. A tail that seven servers really lost is an open end without numbers in windows after it, if its life is revoked. A thief and one liar can keep all later windows `open`,
and [that cannot be helped](revocation-hides-a-lost-tail.md).
The thief could still make other windows `truncated`, until [a later fix](signed-ends-can-be-misused.md) made all of them `open`.

**Tests.** `TestAThiefOfARevokedLifeThatSavedNothingDoesNotDamageLaterWindows`, `TestAThiefOfARevokedLifeAndOneLiarDoNotDamageLaterWindows`, `TestASignedEndOfARevokedLifeLeavesAWindowOfTheNextLifeOpen` and `TestARevokedLifesSignedEndIsOpenWhetherAThiefSignedItOrItIsLost`, in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
