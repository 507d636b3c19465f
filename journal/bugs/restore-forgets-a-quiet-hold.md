# A restored authority deleted what was under a quiet hold

Fixed.

**Found by** an independent tester.

**How it showed.** An authority was backed up, placed a quiet hold, and was restored. After `join` and `recall`, as the runbook had them, `purge` erased all three held entries. The weekly expiry erased two, and the rebuild was `intact`. That breaks promises 46 and 50.

**Cause.** The authority noticed the restore, but that only kept it from beginning lives. `expire sign` had a warning, which `join` and `recall` ended, although neither brings a quiet hold back.

**Fix.** A restored authority signs no cut and no purge until it has joined, and its operator has then run `recall --all-holds-placed`. Nobody else has a quiet hold, so no better proof exists.
The word counts only after the join, which may take a later file that releases a hold. `recall --nothing-missed` does not stand for it once a join was tried, since the runbook gives that command for other purposes then.

Two restores went unnoticed, and now do not. One is the loss or return of `holds.json` alone, whose time is now noted too. The other is a tool that puts back only the files that differ, so a change of the holds also writes the cluster file anew.
[An image of the whole disk](disk-image-forgets-a-quiet-hold.md) is another matter.

**Cost.** A restore has one more step, and nothing expires until it is taken.

**Test.** `TestARestoredAuthorityDeletesNothingUntilItsHoldsAreConfirmed` and `TestAForgottenFileShowsThatAHoldMayBeForgottenToo` in `internal/authority`.
