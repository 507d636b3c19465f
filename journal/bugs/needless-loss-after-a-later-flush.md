# An unseen flush of the journal in the middle of a boot reports a loss that is none

Fixed.

**Fix.** That note is deleted. Every report now [states that it does not cover](../scope-of-files.md) what came and went between two looks, with each stop and each gap in the looking.

**Test.** `TestAnUnseenFlushGetsTheSameAnswerWithOrWithoutARemoval`, and `TestEachRecordOfEachSystemdIsReadOnceWithoutANote`, which excuses no note any more.

**What it did at 42feac1f.** With systemd 256 and later, `journalctl --relinquish-var` and `--flush` during a stop of the emitter give `lost`, although no record is missing.

**Cause.** [The fix for a removal from memory](removal-from-memory-within-a-boot.md) cannot tell that history from one with a loss. The silent loss was worse, so the fix stays.

**Found by** an independent tester.
