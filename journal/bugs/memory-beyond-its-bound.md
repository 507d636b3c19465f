# Thieves or large messages can take a server or an emitter past its memory bound

Open.

**Kind.** Security.

**Effect.** Stolen hosts can take a server past `--memory-limit`, by its indexes and socket buffers. Large messages can take an emitter about 150 MiB past its 64 MB for each listener. A hard limit would kill either.

**What to do.** Leave room above `--memory-limit` in a control group, and revoke stolen hosts.

**Breaks.** 44, 45.

**Shown by.** `TestManyListenersKeepWithinTheEmittersMemory`, for the emitter. No test shows it for a server.

**Found by** a review.

**Evidence.** For a server it was only read, from [the threat model](../../docs/threat-model.md) and from earlier measurements. Socket buffers reached a third of a GiB under attack, and `emit` took [77 to 177 MiB](listener-takes-memory.md) with one listener.

**Cause.** Index rows and socket buffers are charged to nobody, and each listener has a budget of its own.

**What is left to try.** Charge index rows to their life, and cap socket buffers. Give all of an emitter's listeners one budget, and push back when it is spent. No fix has been tried.
