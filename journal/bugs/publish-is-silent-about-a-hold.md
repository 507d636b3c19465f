# `publish` did not say that a hold was not yet in force

Fixed.

**Found by** an independent tester.

**How it showed.** Cuts were signed. A hold then reached three servers, which went down, and the cuts were published to the other seven. `publish` had warned of a revoked grant, although the file had none, and not of the hold.

**Cause.** It had one warning for every file.

**Fix.** While fewer than seven servers have a file with holds, it says that a new hold is not in force, and that no cuts should be published. It speaks of grants only if the file revokes a key or an investigator.
Cuts that were signed before the hold [can still be published](cut-that-ignores-a-hold.md) in that case. Seven servers that never heard of it see just what they would see without it.

**Cost.** None.

**Test.** `misspelt-orders.txtar` in `test/operator`.
