# The documented rsyslog action lost messages

Fixed.

**How it showed.** While the emitter was down, 15 of 1,600 messages were lost, and the report had only `stopped`.

**Cause.** The action's queue held 1,000 messages, in memory, and rsyslog discards when it is full.

**Fix.** The action in [inputs.md](../../docs/inputs.md#relp) gives its queue a file.

**Cost.** During an outage, waiting messages lie in plain text in rsyslog's folder.

**Test.** `TestTheDocumentedRsyslogActionLosesNothingWhileTheEmitterIsDown`, which takes the action from that page.

**Found by** someone whom this entry did not record when it was written.
