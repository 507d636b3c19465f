# An audit does not name a stop that an old clock has dated before its period

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If an emitter restarts with an old clock and no network, an audit of a period that begins in that stop does not name it. A rebuild names it, but with a false length.

**Breaks.** 26, 27.

**Shown by.** `TestAnAuditNamesAStopThatAnOldClockHasDatedBeforeItsPeriod`, for the audit.

**Found by** an independent tester.

**Evidence.** It was shown on the programs. An audit of a period that began 50 s before such a restart found no host that needs a look, and exited with 0. The rebuild called the stop of 150 s one of 1 s.

**Cause.** `watchStop` drops a stop that may be misdated when only headers are read. The finding ends at the time that the host claims.

**What is left to try.** Copy the `stopped` findings of [the rebuild of the first edge](audit-can-still-miss-a-wrong-clock.md) into the audit's report, and give a misdated stop its witnessed length. No fix has been tried.
