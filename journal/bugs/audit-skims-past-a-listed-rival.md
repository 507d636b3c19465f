# An audit skims an epoch although three servers list a rival checkpoint

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If seven servers agree on an epoch, an audit does not fetch a rival checkpoint that only the other three list, and so does not report it. That rival cannot have been saved.

**Breaks.** 67.

**Shown by.** `TestAnAuditReadsTheHeadersOfAnEpochWhoseRivalIsOnlyListed`.

**Evidence.** Only that test shows it. No run of the programs is on record.

**Cause.** A rebuild asks nobody further once seven servers are heard (R18), and counts a server whose outline it cannot explain as not heard. Promise 67 holds in that sense of "hears", but not in the plain one.
An audit does read the headers if a server from which it fetches the checkpoint supplies a second one, as `TestAnAuditReadsTheHeadersOfAnEpochWithARivalCheckpoint` shows.

**What was considered.** To fetch every listed rival would let three liars cost an audit a further question for each epoch. It may be better to narrow the promise.

**Found by** the first test of promise 67.
