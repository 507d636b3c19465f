# Old evidence can get a worse verdict than its signer saw

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Evidence of an earlier release that was wrongly `intact`, as after the whole cut of a killed host, now verifies as `open` or worse. Nothing tells the reader that its verdict has changed, which promise 29 does not allow.

**Shown by.** No marked test yet.

**Found by** an independent tester.

**Cause.** The [corrected rules](whole-cut-makes-a-killed-host-intact.md) apply to old evidence too, on purpose.

**What is left to try.** Report both verdicts. No fix has been tried.
