# A restart takes processor time by the square of the followed logs

Open.

**Kind.** Writes can stop.

**Effect.** With about a thousand followed logs on one core, or some hundreds on busy ones, a start reads late. A stop soon afterwards exits with 74, and each log gets an `unreadable` finding. The next start goes on from there.

**What to do.** Let the emitter run for a minute before you stop it, and give it a second core.

**Shown by.** No marked test yet, since it shows only as time. `TestAPatternKeepsToItsBound` has failed with that exit code on an overloaded machine.

**Found by** an independent tester.

**Evidence.** A restart took 0.6 processor seconds with 300 logs, and 9 with 1,000. With one core and a stop right after the start, both of two stops exited with 74. With 100 logs the stop exited with 0, in 0.1 s.

**Cause.** It is not traced. It was there before [the loans of descriptors](refused-logs-take-the-reserve.md).

**What is left to try.** Profile such a start.
