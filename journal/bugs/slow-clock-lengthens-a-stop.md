# A clock that was steadily behind turned seconds of downtime into an hour

Fixed.

**Found by** an independent tester.

**How it showed.** A host's clock was always an hour behind. A reinstallation of 1 s was reported as 1h0m1s without recording, and a crash of 3 s before the first entry as 1h0m3s.

**Cause.** [Dating each start](old-clock-hides-a-stop-between-lives.md) moved a stop's end to the servers' time, while its beginning stayed on the host's. The earlier lag was taken out, but it counted as zero for each new life, and until a save had dated an uptime.

**Fix.** Both ends go by the clock from before the stop. Its lag comes from the last dated uptime, or else from the last receipts, and carries over to the next life. If a life's earlier runs have no such uptime, a restart moves at least by as much as the clock was put right before its first save. Both verifiers do so.

**The same mistake elsewhere.** Lives that overlapped got a stop between them. An emitter that seals no uptimes got the hour in a window that began in its stop.

**Options that lost.** A first attempt went by those receipts alone. But a killed run gets them only after the restart, so an old clock could again shorten that crash.
If the sealed lag alone decided whether two lives overlap, a thief could hide a stop with a false one. So for that question it counts only as far as checked receipts bear it out.

**Cost.** Where nothing has dated the clock before a restart, one that was set back during the stop, and stays so, looks like one that was always behind. That stop has the length that the host claims.

**Tests.** `TestAClockThatStaysBehindLengthensNoStop`.
