# The documented rsyslog action still lost messages of a burst

Fixed.

**How it showed.** rsyslog followed a busy file, and the emitter was killed and stopped, with outages between. In each of four runs, 11 to 39 of 450,000 messages were lost. A proxy showed that rsyslog had never sent them. No finding counted them.

**Cause.** The action's queue had a file, but room for only 1,000 messages in memory. A burst filled it, and rsyslog did not turn to the file in time. It then discards a message every two seconds.

**Fix.** The action in [inputs.md](../../docs/inputs.md#relp) has room for 50,000. A longer `queue.timeoutEnqueue` in its place made rsyslog hang.

**Cost.** In an outage rsyslog holds more messages in memory, which its own crash would lose.

**Test.** `TestTheDocumentedRsyslogActionLosesNothingOfABurst`.

**Found by** someone whom this entry did not record when it was written.
