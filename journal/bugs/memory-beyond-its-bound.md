# Thieves or large messages can take a server or an emitter past its memory bound

Open.

**Kind.** Security.

**Effect.** Stolen hosts can take a server past `--memory-limit`, by its socket buffers, and by up to 512 KiB each for the summary of a broken chain. Large messages can take an emitter about 150 MiB past its 64 MB for each listener. A hard limit would kill either.

**What to do.** Leave room above `--memory-limit` in a control group, and revoke stolen hosts.

**Breaks.** 44, 45.

**Shown by.** `TestManyListenersKeepWithinTheEmittersMemory`, for the emitter. No test shows it for a server.

**Found by** a review.

**Evidence.** For a server it was only read, from [the threat model](../../docs/threat-model.md) and from earlier measurements. Socket buffers reached a third of a GiB under attack, and `emit` took [77 to 177 MiB](listener-takes-memory.md) with one listener.

**Cause.** Socket buffers and those summaries are charged to nobody, and each listener has a budget of its own.

**What is left to try.** The indexes of logs [now have a bound](../server-memory.md#the-bound-on-indexes), where two ways to bound the sockets are weighed too. Give all of an emitter's listeners one budget, and push back when it is spent.

The flood that took a server to three times its limit had [another cause](refunded-connections-stay-in-memory.md), and is fixed.
