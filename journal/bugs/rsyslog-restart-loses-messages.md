# A clean restart of rsyslog lost messages with no finding

Fixed.

**How it showed.** With the guide's settings and a full window, each restart of rsyslog lost 73 to 128 messages, and the verdict was `intact`.

**Cause.** About a second into its end, rsyslog cancels the thread that sends. The batch that this thread has taken from the queue is neither sent nor saved.

**Fix.** The guide sets `queue.timeoutShutdown`, so rsyslog goes on sending for 30 s. An outage can last longer, and rsyslog then ends without sending `close`. So a session that has had a message and ends without `close` gets a `dropped` note.
The first idea was a note only if many answers were owed. That would have missed the first column below, where none was.

| Messages that rsyslog 8.2302 lost, against a stand-in for the emitter | In a burst | In a short stall | In a stall that outlasts it |
|---|---|---|---|
| The earlier settings | 25 | 128 | 128 |
| With `queue.type="Disk"` | 15 | 102 | 78 |
| With `queue.timeoutActionCompletion` | 75 | 97 | 128 |
| With `queue.dequeueBatchSize="1"` | 1 | 1 | 1 |
| With `queue.timeoutShutdown` | 0 | 0 | 128 |

Every run that lost a message ended without `close`, and no other did.

**Cost.** In an outage, rsyslog takes longer to end. A client that never sends `close` gets a finding each time that it leaves.

**Test.** `TestTheDocumentedRsyslogActionLosesNothingAtARestart`, `TestAnRsyslogThatGivesUpAtItsEndIsNoted` and `TestClientsThatLeaveOrStay`.

**Found by** an independent tester, with rsyslog.
