# Two harmless changes of a folder give findings

Open.

**Effect.** An empty file that comes and goes under a pattern, such as a lock, gives `lost`. There is also a finding if an empty `web.log` gets its first line in a pause in which another log, `web-2.log`, begins.

**Breaks.** 10.

**Kind.** A verdict can mislead, or say less than it could.

**How it showed.** Both were done while the emitter was paused. 93b3c97c gives no finding for either.

**Found by** an independent tester.

**Cause.** The kernel's [report of a name](log-made-and-removed-unseen.md) does not say whether its file was written to. The [search for traces](rotation-out-of-sight.md) takes `web-2.log` for a copy. No fix has been tried.

**Shown by.** `TestWhatComesAndGoesInAPauseIsNotedOnlyIfItHadLines`, for the first case.
