# A file that is still being copied into the data folder is deleted

Fixed.

**How it showed.** Ten servers started while a segment was being moved into each new data folder. All ten removed it under its writer. The copies succeeded and their sources were deleted. `status --wait` succeeded, and a rebuild gave none of 5,000 confirmed entries.

**Cause.** A segment without its end passed for a damaged one, which the mend replaces. [The fix for objects](short-objects-are-forgotten.md) did not cover the data folder.

The same mistake was in four more places. A start removed an empty log, and replaced or rewrote a half-copied one. It removed a log whose numbers a segment covers, without comparing the two. And the mend of damaged indexes removed their sound object from the bucket.

**Fix.** A file goes only if all of it has been read since its last change, and nobody has it open for writing. Any other is kept, and taken back when the copy ends. The server is not ready meanwhile. A replaced log is compared like a replaced segment. The object of damaged indexes becomes a stray.

A timer was the first idea. But a log that is cut at a commit looks sound, so every log would have had to wait after every start, and a stalled copy outlasts any timer. The kernel knows the answer: it gives no read lease on a file that is open for writing. It tells only the owner, so for another user's file five minutes without a change stand in. NFS and SMB do not tell, and the store's specification says so.

A start also removes `.tmp` files and the indexes of missing logs. Those hold nothing that is not elsewhere. [Objects on a disk](stray-is-removed-under-its-writer.md) were overlooked.

**Cost.** Two looks at each file that a rewrite replaces, and one lease for each log at a start.

**Test.** `TestAFileThatIsStillBeingCopiedInLosesNothing`, `TestALogThatIsPutBackIsComparedBeforeItGoes` and `TestTheObjectOfDamagedIndexesOutlastsTheirMend` in `internal/server/store`.

**Found by** an independent tester.
