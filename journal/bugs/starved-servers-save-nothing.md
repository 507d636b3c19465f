# Servers with 1% of a core save nothing

Open.

**Kind.** Writes can stop.

**Effect.** Servers that are starved of processor time save nothing, since each call that times out costs them a new handshake. Entries wait in the spools.

**What to do.** Give the servers their cores back.

**Breaks.** 40, 41.

**Shown by.** No marked test, since it takes a quota on the processors.

**Found by** a run under such a quota.

**Evidence.** [Calls in an overload](../calls-in-an-overload.md) has the runs.

**What is left to try.** Keep a connection after a call on it has timed out.
