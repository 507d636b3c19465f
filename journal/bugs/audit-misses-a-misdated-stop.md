# An audit did not name a stop that an old clock had dated before its period

Fixed.

**Found by** an independent tester.

**How it showed.** An emitter restarted with an old clock and no network. An audit of a period that began 50 s earlier found no host that needs a look, and exited with 0. The rebuild called the stop of 150 s one of 1 s.

**Cause.** Headers have only the host's times, and the audit took nothing but the verdict from [the rebuild of its first edge](audit-can-still-miss-a-wrong-clock.md). A stop ended at the time that the host claimed.

**Fix.** An audit takes the stops and the starts that its rebuilds have found. It also rebuilds the first moment of a period that is `open`, as that of each running host is if it has no end.
A stop or a crash ends [when the next run's uptime says](old-clock-hides-a-stop-between-lives.md).

**Cost.** An audit with `--since` opens a few epochs of each running host, as it already did with `--until`.

**Tests.** `TestAnAuditNamesAStopThatAnOldClockHasDatedBeforeItsPeriod` and `TestAnOldClockDoesNotShortenAStopOrACrash`.
