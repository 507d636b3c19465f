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

**A flood can take a server to three times its limit.** `TestLargeBatchesAtTheDefaultAllowanceGetNoHonestHostRefused` failed in one of three whole runs of CI, at 41d53e42, with 540 MiB against a limit of 512.
We then ran four copies side by side on one disk, with eight cores each. All twelve runs failed: with 959 to 1,528 MiB at 41d53e42, and with 671 to 1,248 at abd86f5f.
So the fault is older than the changes between those, which may have made it worse. Its cause is not traced, and the test is unchanged and unmarked.
