# A thief and one liar made a revoked life truncated in every later window

Fixed.

**How it showed.** A thief who had the keys of a revoked life signed a further epoch, and one liar showed it. That life was then `truncated` in every window that reached beyond its end, however long after the revocation.

**Cause.** [A signed end](bug-provable-loss-is-intact.md) was believed on the host's signature alone, and was reported whatever the window. Only an open end gave way to a revocation.

**Fix.** Where nothing proven of a revoked life reaches the window, and only signed ends make its tail damage, the findings about that tail wait for the other lives, as an open end does (R22).
They are dropped if another life's receipts show that the servers had the order before the window. Otherwise the tail is `truncated` if such an end claims a time from the window's start on, and open if none does.

**Cost.** The verdict's rules changed, in the specification and in both verifiers. No format did. A tail that seven servers really lost is no longer named in windows after it, if its life is revoked.
The thief can still make `truncated` the windows that reach into the life's proven part, and by claiming late times, those before which no receipts show the revocation. A rebuild sees the same there as after a real loss.

**Tests.** `TestAThiefOfARevokedLifeAndOneLiarDoNotDamageLaterWindows`, `TestASignedEndOfARevokedLifeCountsOnlyUntilTheServersHadTheOrder` and `TestARevocationDoesNotHideALostTailFromItsOwnWindow`, in `rebuild`.
