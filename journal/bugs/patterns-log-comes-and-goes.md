# A pattern's log that comes and goes during a stop leaves no finding

Open.

**Kind.** Lines can be lost before they are sealed.

**Effect.** A log that matches a followed pattern, and is made and removed while the emitter is down, is never read. The emitter's stop or crash is the only finding. Keep such logs until they have been read.

**Shown by.** `TestAPatternsLogThatCameAndWentDuringAStopIsNoted`.

**Found by** a reading of the follower.

**Cause.** A start looks only for files that are still there. The lines cannot be had, and the log cannot be told from a passing file whose name does not match. But it can be told from a stop in which nothing came or went, since the folder's time has changed.
A log that is rotated during a stop is sealed as `lost` on just such a doubt, so this is no impossibility.

**What to try.** A start can seal `lost` for a pattern if one of its folders has changed since the last look. That costs a needless finding wherever other files come or go during a stop. After a kill, the pattern's position may be much older than its last look.
