# An unseen flush of the journal in the middle of a boot reports a loss that is none

Limit. A history with a loss leaves the same disk, and [a start needs a proof](../continuity.md). The note was deleted for one release, which made that loss silent.

**Test.** `TestAnUnseenFlushGetsTheSameAnswerWithOrWithoutARemoval`. `TestEachRecordOfEachSystemdIsReadOnceWithoutANote` demands this note for those runs, and none for any other.

**How it shows.** With systemd 256 and later, `journalctl --relinquish-var` and `--flush` during a stop of the emitter give `lost`, although no record is missing.

**Cause.** [The fix for a removal from memory](removal-from-memory-within-a-boot.md) cannot tell that history from one with a loss. The silent loss was worse, so the fix stays.

**Found by** an independent tester.
