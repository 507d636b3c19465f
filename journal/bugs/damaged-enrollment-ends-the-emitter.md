# The packaged emitter exits on a damaged enrollment, and does not wait

Open.

**Kind.** Writes can stop.

**Effect.** If a host's enrollment is damaged, the packaged emitter exits at each start, and does not wait for a sound one. `setup host` mends it.

**Breaks.** 124.

**Shown by.** No marked test yet.

**Found by** an independent tester.

**Evidence.** It was shown on the programs at 93b3c97c. Since [`setup host` was fixed](setup-cannot-mend-an-enrollment.md), it has only been read.

**Cause.** An enrollment that parses and does not verify is not among the emitter's reasons to wait.

**What is left to try.** Make it one. No fix has been tried.
