# A clean stop throws away waiting syslog messages uncounted

Open.

**How it shows.** With a full buffer, thousands of messages that the sender had written were lost, with no finding and an exit code of 0.

**Cause.** The read deadline passes while the input waits for room, and the socket is closed unread.

**What is left to try.** No fix has been built yet. What the kernel has queued should still be read, or be noted as dropped.

**Test.** `TestSyslogMessagesLeftInTheSocketAtAStopAreCounted`. Expected to fail.
