# A stop during an outage is not spooled until the emitter gives up

Open.

**How it shows.** Four servers are down, and an emitter with an unsaved entry gets SIGTERM, and SIGKILL ten seconds later, as from a container's runtime. Its stream then has an open end for good, and the verdict is `open`.
Before [the second round](bug-thiefs-receipts-file.md) the stop was spooled after five seconds, and the verdict was `intact`. With `--timeout 0` no grace is long enough. Nothing is lost.

**Found by** a tester who attacked the fix for a thief's receipts file.

**Cause.** The closing batch waits to carry the receipts of the last entries (R11, R25).

**What was tried.** Without that wait, one more epoch carries the receipts. One stop then shows as two, which `TestAStopDuringAnOutageIsDatedWhenRecordingEnded` forbids.

**Test.** `TestAStopDuringAnOutageOutlivesAKillSomeSecondsLater`, marked as expected to fail.
