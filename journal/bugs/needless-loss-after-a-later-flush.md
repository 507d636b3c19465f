# An unseen flush of the journal in the middle of a boot reports a loss that is none

Open.

**Effect.** With systemd 256 and later, `journalctl --relinquish-var` and `--flush` during a stop of the emitter give `lost`, although no record is missing.

**Kind.** A verdict can mislead, or say less than it could.

**Cause.** [The fix for a removal from memory](removal-from-memory-within-a-boot.md) cannot tell that history from one with a loss. The silent loss was worse, so the fix stays.

**Shown by.** `TestEachRecordOfEachSystemdIsReadOnceWithoutANote`, `TestAPositionOfTheLastReleaseResumesExactly` and `TestARemovalFromMemoryInTheMiddleOfABootCannotBeToldFromNone`. For a while they demanded that note. They want none again, and are marked for these runs alone.

**Found by** an independent tester.
