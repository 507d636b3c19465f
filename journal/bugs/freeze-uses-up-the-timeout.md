# A freeze used up the `--timeout` of standard input

Fixed.

**How it showed.** An emitter that was frozen for longer than `--timeout`, while it handed over lines of standard input, exited with 75 as soon as it woke. It had had no time to try the servers. What it had accepted was in the spool.

**Found by** a review of [an idle emitter's exit](input-tests-under-overload.md) on an overloaded machine. That this caused that exit is only inferred.

**Cause.** All the time since the last read counted as waiting for room, whether or not the emitter ran in it.

**Fix.** Each look adds at most the usual time between two looks, which is a tenth of the timeout. The time that a stop may take is still counted by the clock.

**Test.** `TestAFreezeDoesNotUseUpTheTimeoutOfStandardInput`.
