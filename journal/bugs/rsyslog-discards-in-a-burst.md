# The documented rsyslog action still lost messages of a burst

Open. With a full disk, over 20,000 of 60,000 messages were lost, in three runs of three.

**Kind.** Lines can be lost before they are sealed.

**Effect.** While rsyslog's queue is full and its own disk stalls, it discards a message every two seconds. If that disk is full, it discards all that it would have put there. No finding counts those messages.

**What to do.** Have the emitter read the file or the journal itself.

**Shown by.** `TestWhatRsyslogDiscardsCannotBeToldFromWhatWasNeverLogged`.

These two histories give the emitter the same bytes:

1. A program logs `a`, `x` and `b`, and rsyslog discards `x`.
2. It logs `a` and `b`.

So every report that names a source says that what a daemon has dropped without sending it leaves no trace.

**How it showed.** rsyslog followed a busy file, and the emitter was killed and stopped, with outages between. In each of four runs, 11 to 39 of 450,000 messages were lost. A proxy showed that rsyslog had never sent them. No finding counted them.

**Cause.** The action's queue had a file, but room for only 1,000 messages in memory. A burst filled it, and rsyslog did not turn to the file in time. It then discards a message every two seconds.

**Fix.** The action in [inputs.md](../../docs/inputs.md#relp) has room for 50,000. A longer `queue.timeoutEnqueue` in its place made rsyslog hang.

**What is left.** rsyslog still discards a message if all 50,000 places stay full for two seconds, as when its own disk stalls. The test lost one of 60,000 in one run on a badly overloaded machine, and a stalled queue file lost six.
The emitter cannot see that. With the larger queue, a longer `queue.timeoutEnqueue` lost none, but rsyslog then did not end when it was told to.

**Cost.** In an outage rsyslog holds more messages in memory, which its own crash would lose.

**Later tries.** Each had rsyslog 8.2302 read 60,000 lines, with its queue's file on a full disk and its receiver ten seconds late. The documented action delivered 34,784.

| Try | Result |
|---|---|
| Number the messages in the template, as `sequenceId` | The 25,216 missing numbers show in the stream. But a healthy queue sends its file on a second connection: 3,345 numbers came after a higher one, up to 59,999 places apart. |
| Have the emitter seal a gap in those numbers | Not built. A gap cannot be told from a message that is still in the queue's file, in which it may wait through restarts, and the count begins again at each of those. A finding for each would come with every outage. |
| Log rsyslog's own counters, with `impstats` | They say `discarded.full=0` and `discarded.nf=0`. rsyslog does not count this loss. |
| No file, and a queue that waits for a day | 128 messages came in 45 s. rsyslog hung. |

So the emitter cannot know. Where that matters, have it read the file or the journal itself.

**Test.** `TestTheDocumentedRsyslogActionLosesNothingOfABurst`, and `TestWhatRsyslogDiscardsCannotBeToldFromWhatWasNeverLogged` for the full disk. No test shows the stall: with a named pipe in the place of the queue's file, rsyslog only waits.

**Found by** someone whom this entry did not record when it was written.
