# A followed log could lose lines with no finding

Fixed.

**How it showed.** That happened to late lines of a rotated file at a kill, to a removed file at a restart, and to a new log that was removed behind a decoy. It also happened to lines between `copytruncate`'s copy and its truncation, and to a removed log whose daemon had been quiet for ten minutes.

**Cause.** Only the newest file had a position, and only the last successor was remembered. The follower guessed whether a file still had a writer, and took a copy for proof that nothing was lost.

**Fix.** Each file is opened as soon as it is seen with the log's name, and has a position of its own. A start that cannot find one of them seals a note. So does every truncation, and the closing of any file that the kernel does not then report as deleted.

**Cost.** Positions have a new format, which is read alongside the old one, and which an older program cannot read. Every `copytruncate` now has a `cut` finding. So that the spool's state has room for the positions, more is set aside for it. A log with more than 256 uncompressed rotated files has a `lost` finding at each rotation.

**Test.** `TestAKillLosesNoLateLineOfARotatedLogUnseen`, `TestARestartThatDropsARemovedLogSaysSo`, `TestALaterLogThatIsRemovedBehindADecoyIsNoted`, `TestEachFollowedFileHasAPosition`, `TestLogrotateUnderKills` and `TestOnlyAFileWithoutNameAndWriterIsGoneForGood`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
