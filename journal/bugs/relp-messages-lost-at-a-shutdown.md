# RELP messages were lost at a shutdown with no note

Fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** The emitter was stopped under 1,000 messages a second, and rsyslog just after it, as at a reboot. In two runs 69 and 75 messages were lost, and the only finding was the stop. None of them had been answered.

**Cause.** rsyslog keeps unanswered messages only in memory, and forgets them when it ends. The guide said that it always sends them again. So a stop threw away what it had not read, with no note, and the unit let both programs stop together.

**Fix.** The unit has rsyslog stopped first. A stop that leaves bytes unread, or cannot give all its answers, seals a `dropped` note, as it does for syslog.

**What the emitter cannot mend.** If rsyslog ends while the emitter is down, it still forgets what it had sent in vain: one message after a stop, and up to its window after a crash. The stop or the crash is the finding for those, and the guide says so.

**Cost.** rsyslog starts once the emitter has started, or failed to. A restart of the emitter alone, under load, seals the note although rsyslog then sends everything again.

**Tests.** `TestRELPMessagesThatAStopLeavesUnreadAreNoted` and `TestAStopBesideAnIdleRELPClientNotesNothing` in `test`. `TestTheEmittersUnitStopsAfterRsyslog` checks only the unit's text: no real shutdown was played.
