# A first syslog message that is cut short passes for a whole one

Open.

**How it shows.** A sender without counts dies inside its first message. The part is sealed, and no finding says so.

**Cause.** Some senders end each message by closing, so `syslogStream.line` does not note a first message without a newline.

**What is left to try.** No fix has been built yet. Whether it was cut cannot be known, but that it had no end can. Noting that gives those honest senders a finding, which `aMessageThatIsCutShortIsReported` forbids, so it should be a trouble with a name of its own.

**Test.** `TestAFirstSyslogMessageThatIsCutShortIsNoted`. Expected to fail.
