# A restored authority can give a life's number out again

Fixed.

**How it showed.** A host was enrolled after the authority's backup, and again after the restore, without `recall`. The second saved nothing, and said why.

**Cause.** The authority signed without knowing that it was restored.

**Fix.** It notes the times of change of its register and [its cluster file](restore-not-noticed.md) in `standing.json`, and no copy has those times. If one differs, it begins no life until `join` and `recall` have both run.
It signs all else at once, so that a breach can be answered. An image of the whole disk keeps the time, and cannot be noticed.

**Cost.** A folder that is copied elsewhere, or whose files get another owner or mode, looks restored too. `recall --nothing-missed` says that it is not. Each write of the register takes two more small files' syncs.

**Tests.** `TestARestoredAuthorityGivesNoLifesNumberOutAgain` in `test`. `TestARestoredAuthorityBeginsNoLifeBeforeItHasJoinedAndRecalled`, `TestAFolderThatIsRenamedIsNoCopy` and
`TestNoCrashKeepsALaterRestoreFromBeingNoticed` in `internal/authority`.

**Found by** someone whom this entry did not record when it was written.
