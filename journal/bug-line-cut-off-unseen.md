# A line that is cut off before the emitter has seen it leaves no finding

Open.

**How it shows.** Between two looks, or while the emitter is down, a log gets a line, is cut back to where it had been read, and grows again. The line is not in the stream, and no `source` finding says so. An honest `copytruncate` can do that to a log that was empty, if its copy is compressed at once or is made in another folder. A check with the real rsyslog, `copytruncate` and `compress` once lost 22 lines of a quiet log with no finding at that place, most likely in this way.

**Cause.** The file is then just what it would be if the line had never been written.

**What was tried.** The follower now notes [every shrinking that it sees](bug-truncation-behind-a-backlog.md), and [what a start can tell from times and compressed files](bug-log-with-nothing-read.md). Neither helps here. Nor would inotify, which reports a truncation and a write alike. Send what matters by syslog or the journal, or make the log append-only with `chattr +a`.

**Test.** `TestALineThatIsCutOffBetweenTwoLooksIsNoted`. Expected to fail.
