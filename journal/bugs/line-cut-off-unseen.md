# A line that is cut off before the emitter has seen it leaves no finding

Limit. A line that is written and cut off between two looks leaves no finding, if the log has grown by the next and has no copy. Every report now [states that it does not cover](../scope-of-files.md) what came and went between two looks, with each stop and each gap in the looking. Promise 10 says so too.

It is fixed wherever the truncation leaves a trace, as logrotate's does with its copy beside the log. Nothing can be known where the log has grown again by the next look and there is no such copy.

**How it showed.** A check with the real rsyslog, `copytruncate` and `compress` lost 22 lines with no finding at that place. A second check, with four hosts that were killed, stopped and held for a minute, had 8 such gaps among 87, of 215 lines in all.

**Cause.** Three traces went unused. A running follower took a new time without growth for nothing. It never looked for a compressed copy of a log of which it had read nothing. And a start looked for one only if nothing had been read, although after a kill any text fits a position that has as many lines in the same KiB.

**Fix.** A file that has changed without growing is sealed as `cut`. A write sets the time before the size, so the follower first waits for the file's lock, and no honest append can look like that. A compressed file is sealed as `cut` too, if it is dated while the emitter was down or had read nothing of the log, and is not one of the rotated files that are open. The second check then had 115 gaps, each with a finding at its place.

**Cost.** A followed file that is touched has a `cut` finding, and so has one of which a compressed backup is made under a rotated name while the emitter is down. No line is repeated for either. The first rule is off on file systems other than ext4, XFS, Btrfs, tmpfs and overlayfs, and was tried on ext4 and tmpfs only.

**What is left.** These two histories, each between two looks at a log that has `a`, leave the same bytes, size, blocks and times:

1. `x` is appended, the log is cut back to `a`, and `bb` is appended.
2. `bb` and its newline are appended in three writes.

inotify reports three modifications for either, and fanotify adds only the process, to root alone. The file's change counter is not shown to programs. So a finding for the first would be one for every honest log. The same goes for `copytruncate` on a log of which nothing has been read, unless its copy is beside it. And whoever gives the log its old time again leaves only a new change time, as each renaming and `chmod` does. Send what matters by syslog or the journal, or make the log append-only with `chattr +a`.

**Test.** `TestLinesThatAreCutOffUnseenAreNotedByTheirTraces` and `TestAnAppendIsNeverAChangeWithoutGrowth` pass. `TestALineThatIsCutOffBetweenTwoLooksCannotBeToldFromNone` plays both histories, and expects of each the same stream, no finding, and a gap around the pause.

**Found by** someone whom this entry did not record when it was written.
