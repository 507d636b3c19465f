# An outage repeated rsyslog's whole window, with no finding

Fixed.

**How it showed.** 4,096 messages came twice after an outage of 150 s, and three times after 300 s.

**Cause.** After 90 s without an answer, omrelp drops its connection and sends all that is unanswered again.

**Fix.** The guide sets omrelp's `timeout` to a week. A client that does drop a session gets a `dropped` note.
Recognizing the repeated messages was considered, and not built. RELP gives a message no name that outlasts its session, so the emitter would need a digest of every message in flight. A thief could test guesses of single lines against those, and an equal new message would be lost.

**Cost.** rsyslog waits longer for an emitter on another machine that has vanished without a reset.

**Test.** `TestClientsThatLeaveOrStay` shows the note, and `TestTheDocumentedRsyslogActionRepeatsNothingInAnOutage` the setting.

**Found by** an independent tester, with rsyslog.
