# Rotations in a stop left whole files unread, with no finding

Fixed.

**Found by** an independent tester.

**How it showed.** A log was rotated twice while `emit` was stopped. The middle file was still on the disk, and was never read. The rebuild was `intact` with no finding, and a search for its line exited with 0.
That took names such as runit's, a folder for each day or a month's name, or an `olddir` with another owner. 42feac1f skipped the same files, but sealed `lost`.
Another tester got the same with plain names, after the host's clock had once been ahead: the time up to which rotated files count as dealt with then lies in the future.

**Cause.** The note for a rotation in a stop [had been deleted](../scope-of-files.md) as a guess. Silence then rested on `namedLike`, which finds only names that differ in digits.

**Fix.** A start [seals `lost` unless it can show that it has missed nothing](../continuity.md). The search only recovers lines.

**Cost.** A rotation in a stop has a finding, and `search` exits with 5 over it. The middle file of such a naming, or after such a clock, is still not read.
We did not put that time back when it is ahead of the clock. A machine that boots in 1970 would then take its old copies for new ones.

**Wrong fixes.** More shapes of names, or a note only if the old file was found by its inode. An intruder who removes the middle file of `app.log.2`, `app.log.1` and `app.log` would leave no finding with either.

**Test.** `TestTwoRotationsInAStopAreNotedWhateverTheirNames`, and `TestWhatAnEarlierRunHasSeenIsNoFindingAtAStart` for the starts that must have none.
`TestHistoriesOfFollowedLogs` again demands a finding for every line that is missing.
