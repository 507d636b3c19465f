# A bucket that is silent for one object fails a server's whole read

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If a bucket times out or asks for patience on one object, that server withholds the readable entries around it from a rebuild. Any failed object does that to a peer's repair.

**Breaks.** 4.

**Shown by.** No marked test yet.

**Found by** a review of [the fix for refused objects](refused-object-hides-its-neighbours.md).

**Evidence.** It was only read.

**Cause.** Each further object could cost another wait, and repair takes an answer that has ended for all that the server holds.

**What is left to try.** Let an answer name what it leaves out, so that the caller can ask for the rest. No fix has been tried.
