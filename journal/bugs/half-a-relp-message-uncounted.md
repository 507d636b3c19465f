# Half a RELP message was dropped uncounted

Fixed.

**How it showed.** A connection ended within a message. There was no count, warning or finding.

**Cause.** What was left in the buffer was looked at only during a stop.

**Fix.** It is refused, as half a syslog message is.

**Cost.** None.

**Test.** `TestClientsThatLeaveOrStay`.

**Found by** an independent tester.
