# An epoch's secret can stay on the heap after its use

Open.

**Kind.** Security.

**Effect.** An epoch's secret can stay in an emitter's memory for up to three runs of the garbage collector, which come every 2 to 30 s. A thief who copies the memory in that time may find it.

**Breaks.** 32.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read. [The threat model](../../docs/threat-model.md) gives the bound.

**Cause.** What is put on the heap is wiped only when the collector has run.

**What is left to try.** Keep every use of the secret on the stack, as was done for [the keys that wrap it](first-epoch-ticket-keys.md). No fix has been tried.
