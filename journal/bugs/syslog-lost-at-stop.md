# A clean stop throws away waiting syslog messages uncounted

Fixed.

**How it showed.** With a full buffer, thousands of messages that the sender had written were lost, with no finding and an exit code of 0.

**Cause.** The read deadline passed while the input waited for room, and the socket was closed unread.

**Fix.** Past that deadline a connection is still read, until it has been waited for a quarter of a second in all. One that is closed before its sender has ended or fallen silent gets a `dropped` note. Connections that the kernel still has queued when the listener closes get an `unreadable` note.

**Cost.** With an open syslog connection, a stop takes a quarter of a second longer.

**Test.** `TestSyslogMessagesLeftInTheSocketAtAStopAreCounted` and `TestAStopReadsWhatWasSentOrKnowsThatItHasNot`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
