# A followed log can lose lines with no finding

Open.

**How it shows.** That happens to late lines of a rotated file at a kill, to a removed file at a restart, and to a new log that is removed behind a decoy.

**Cause.** Only the newest file has a position, and only the last successor is remembered.

**What is left to try.** No fix has been built yet. Each open file should have a position of its own.

**Test.** `TestAKillLosesNoLateLineOfARotatedLogUnseen`, `TestARestartThatDropsARemovedLogSaysSo` and `TestALaterLogThatIsRemovedBehindADecoyIsNoted`. Expected to fail.
