# A start after a short run and a flush of the journal can report a loss that is none

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If journald flushes its files after a short run of the emitter, the next start can seal a `lost` finding although no record is missing.

**Shown by.** No marked test yet. It showed in one of 220 schedules with the real journald.

**Cause.** No fix has been tried.

**Found by** [those schedules](../journal-files.md).
