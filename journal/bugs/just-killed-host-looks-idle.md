# A search cannot tell a host that was just killed from an idle one

Limit. [The limits](../../docs/limits.md#what-cannot-be-told-apart) state it, and its test demands the answer that is true of both histories.

**Effect.** With `--since` alone, a host that was killed in the last minute can leave a search at exit code 0. The search gives the time of that host's last seal, and claims nothing after it. Search again a minute later.

**Shown by.** `TestAHostThatWasJustKilledAndAnIdleOneGetTheSameAnswer`.

**Found by** the fix that gave [each host its own end](killed-host-shortens-a-search.md).

**Cause.** A host with nothing to log seals once a minute. Until that seal is due, the servers hold the same bytes in both of these:

1. The host runs, and has had nothing to log.
2. The host was killed just after its last seal, and an intruder has logged in since.

**What was not chosen.** Every search could wait a minute, or call every running host `open`. [The decision](../search-ends-and-losses.md) has the options.
